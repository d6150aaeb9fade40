find_package(CLI11 REQUIRED)
flowdisk_add_library(cli flowdisk_backup flowdisk_launcher flowdisk_libvirt CLI11::CLI11)

add_executable(flowdisk main.cc)
target_link_libraries(flowdisk PRIVATE flowdisk_cli)

add_executable(flowdisk_lto main.cc)
target_link_libraries(flowdisk_lto PRIVATE flowdisk_cli)
target_link_options(flowdisk_lto PRIVATE -flto=thin -Wl,--fat-lto-objects)
set_target_properties(flowdisk_lto PROPERTIES OUTPUT_NAME lto/flowdisk)
