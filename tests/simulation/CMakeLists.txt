if(TARGET flowdisk_coordinator AND TARGET flowdisk_host AND TARGET flowdisk_manager)
  flowdisk_add_test(simulation flowdisk_sim_seeds)
endif()
