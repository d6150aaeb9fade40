flowdisk_add_library(sim_seeds flowdisk_sim_cluster)
add_executable(flowdisk-sim main.cc)
target_link_libraries(flowdisk-sim PRIVATE flowdisk_sim_seeds CLI11::CLI11)
