pkg_check_modules(load_libnbd REQUIRED IMPORTED_TARGET GLOBAL libnbd)
flowdisk_add_library(load flowdisk_check flowdisk_config flowdisk_vhost_client flowdisk_workload
                     PkgConfig::load_libnbd absl::strings absl::time)
add_executable(flowdisk-load main.cc)
target_link_libraries(flowdisk-load PRIVATE flowdisk_load CLI11::CLI11)
