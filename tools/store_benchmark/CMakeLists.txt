add_executable(flowdisk-store-benchmark discarding_storage.cc main.cc)
target_link_libraries(flowdisk-store-benchmark PRIVATE flowdisk_config flowdisk_linux
                      flowdisk_store CLI11::CLI11)
