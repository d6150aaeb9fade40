flowdisk_add_library(vhost_client flowdisk_config fmt::fmt)
set_target_properties(flowdisk_vhost_client PROPERTIES POSITION_INDEPENDENT_CODE ON)

# The audit loads this library with ctypes.
add_library(flowdisk-vhost-client MODULE bindings/c_api.cc)
target_link_libraries(flowdisk-vhost-client PRIVATE flowdisk_vhost_client)
set_target_properties(flowdisk-vhost-client PROPERTIES LIBRARY_OUTPUT_DIRECTORY
                                                       ${PROJECT_BINARY_DIR})
