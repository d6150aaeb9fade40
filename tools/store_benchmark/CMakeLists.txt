add_executable(flowdisk-store-benchmark discarding_storage.cc main.cc)
target_link_libraries(flowdisk-store-benchmark PRIVATE flowdisk_store flowdisk_linux)
