add_executable(flowdisk-vhost-job main.cc)
target_link_libraries(flowdisk-vhost-job PRIVATE flowdisk_base flowdisk_config
                      flowdisk_vhost_client CLI11::CLI11)
