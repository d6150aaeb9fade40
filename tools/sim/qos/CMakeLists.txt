flowdisk_add_library(sim_qos flowdisk_sim_cluster absl::time)
add_executable(flowdisk-sim-qos main.cc)
target_link_libraries(flowdisk-sim-qos PRIVATE flowdisk_sim_qos CLI11::CLI11)
