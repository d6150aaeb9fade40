find_package(benchmark REQUIRED)

add_executable(flowdisk-roofline roofline.cc stream_roofline.cc)
target_link_libraries(flowdisk-roofline PRIVATE flowdisk_linux benchmark::benchmark_main)

add_executable(flowdisk-network-benchmark network_benchmark.cc)
target_link_libraries(flowdisk-network-benchmark PRIVATE flowdisk_linux flowdisk_config)

add_executable(flowdisk-server-load server_load.cc)
target_link_libraries(flowdisk-server-load PRIVATE flowdisk_linux flowdisk_protocol flowdisk_config)
