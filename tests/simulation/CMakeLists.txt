flowdisk_add_test(simulation flowdisk_sim_seeds flowdisk_sim_qos)
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES
                                       ${CMAKE_CURRENT_SOURCE_DIR}/resource_locks.cmake)
gtest_discover_tests(
  simulation_test
  TEST_PREFIX simulation.format2.
  TEST_LIST second_format_tests
  TEST_FILTER "*MediaError.*:*DelayedErrorOfALastCopy.*:*Replay.*:LostMarker.*:*Torn*Commit.*"
  PROPERTIES ENVIRONMENT FLOWDISK_TEST_SECOND_FORMAT=1
  DISCOVERY_MODE PRE_TEST)
gtest_discover_tests(
  simulation_test
  TEST_PREFIX simulation.format2cached.
  TEST_LIST cached_second_format_tests
  TEST_FILTER "RangeRequests.*Trim*"
  PROPERTIES ENVIRONMENT FLOWDISK_TEST_SECOND_FORMAT=cached
  DISCOVERY_MODE PRE_TEST)
