flowdisk_add_library(sim_cluster flowdisk_sim_runtime flowdisk_check flowdisk_placement
                     flowdisk_server flowdisk_coordinator flowdisk_host flowdisk_manager
                     flowdisk_sim_vhost flowdisk_workload nlohmann_json::nlohmann_json absl::strings)
