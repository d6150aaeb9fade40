flowdisk_add_library(synthetic_hosts flowdisk_protocol flowdisk_qos)
add_executable(flowdisk-synthetic-hosts main.cc)
target_link_libraries(flowdisk-synthetic-hosts PRIVATE flowdisk_synthetic_hosts flowdisk_config
                                                       flowdisk_linux CLI11::CLI11)
