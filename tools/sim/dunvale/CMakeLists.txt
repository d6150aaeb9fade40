flowdisk_add_library(sim_dunvale flowdisk_sim_cluster)
add_executable(flowdisk-sim-dunvale main.cc)
target_link_libraries(flowdisk-sim-dunvale PRIVATE flowdisk_sim_dunvale CLI11::CLI11)
