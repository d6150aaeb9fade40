find_package(CLI11 REQUIRED)
flowdisk_add_library(cli flowdisk_backup flowdisk_launcher flowdisk_libvirt CLI11::CLI11)

add_executable(flowdisk main.cc)
target_link_libraries(flowdisk PRIVATE flowdisk_cli)
if(NOT FLOWDISK_SANITIZERS)
  target_link_options(flowdisk PRIVATE -flto=thin -Wl,--fat-lto-objects
                      -Wl,--thinlto-cache-dir=${PROJECT_BINARY_DIR}/lto-cache
                      -Wl,--thinlto-cache-policy=cache_size_bytes=1g)
endif()
