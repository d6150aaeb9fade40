flowdisk_add_test(simulation flowdisk_sim_seeds flowdisk_sim_qos)
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES
                                       ${CMAKE_CURRENT_SOURCE_DIR}/resource_locks.cmake)
