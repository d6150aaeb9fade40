add_subdirectory(runtime)
if(TARGET flowdisk_check)
  add_subdirectory(cluster)
endif()
