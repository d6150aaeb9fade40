find_package(CLI11 REQUIRED)
flowdisk_add_library(cli flowdisk_launcher CLI11::CLI11)
target_compile_definitions(flowdisk_cli PRIVATE FLOWDISK_VERSION="${PROJECT_VERSION}")

add_executable(flowdisk main.cc)
target_link_libraries(flowdisk PRIVATE flowdisk_cli)
