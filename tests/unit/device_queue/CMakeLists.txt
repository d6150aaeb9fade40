if(TARGET flowdisk_server)
  flowdisk_add_test(device_queue flowdisk_server flowdisk_sim_runtime)
endif()
