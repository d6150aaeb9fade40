flowdisk_add_library(protocol flowdisk_runtime protobuf::libprotobuf OpenSSL::Crypto)

file(GLOB schemas CONFIGURE_DEPENDS *.proto)
set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})
foreach(schema IN LISTS schemas)
  get_filename_component(stem ${schema} NAME_WE)
  set(outputs ${generated_directory}/protocol/${stem}.pb.cc
              ${generated_directory}/protocol/${stem}.pb.h)
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src --cpp_out=${generated_directory} ${schema}
    DEPENDS ${schemas})
  target_sources(flowdisk_protocol PRIVATE ${outputs})
endforeach()
target_include_directories(flowdisk_protocol SYSTEM PUBLIC ${generated_directory})
