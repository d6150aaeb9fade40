find_package(CLI11 REQUIRED)
flowdisk_add_library(cli flowdisk_backup flowdisk_launcher flowdisk_libvirt CLI11::CLI11)

add_executable(flowdisk main.cc)
target_link_libraries(flowdisk PRIVATE flowdisk_cli)
