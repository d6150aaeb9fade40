# Each rebuild test takes 7 GiB of memory, so the seeds of one manager mode run one at a time.
foreach(test IN LISTS simulation_test_TESTS)
  if(test MATCHES "SlowQosRebuild\\..*\\(([A-Za-z]+),")
    set_tests_properties("${test}" PROPERTIES RESOURCE_LOCK rebuild_${CMAKE_MATCH_1})
  endif()
endforeach()
