flowdisk_add_test(simulation flowdisk_sim_seeds flowdisk_sim_qos)
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES
                                       ${CMAKE_CURRENT_SOURCE_DIR}/resource_locks.cmake)
set(damage_tests
    "*MediaError.*:*DelayedErrorOfALastCopy.*:*Replay.*:FullReplayLog.*:LostMarker.*:*Torn*Commit.*")
gtest_discover_tests(
  simulation_test
  TEST_PREFIX simulation.tiny_cache.
  TEST_LIST tiny_cache_tests
  TEST_FILTER "${damage_tests}"
  PROPERTIES ENVIRONMENT FLOWDISK_TEST_TINY_CACHE=1
  DISCOVERY_MODE PRE_TEST)
# A pool keeps format 1 until its upgrade is finalized. These suites check what a store holds.
set(first_format_filter
    ${damage_tests} *SafetyRules.* *Merge*.* *Disputed*.* *RetainedVersion.* *WriteInDoubt.*
    *Rebuild.* *CatchUpJournal.* *PlannedRestart.* *Corruption.* *Repair.* *Scrub.* *LostSectors.*
    *LastCopy.* *LastServer.* *OldStore*.* *StaleStore.* *Rollback*.* *Damaged*.* *Fencing.*
    *StoreOwner*.* Space.* *FullPool.* *Substitute.* *WritesWithoutSpace.* RangeRequests.*Trim*
    TombstoneSweep.* ScatteredTrims.*)
list(JOIN first_format_filter ":" first_format_filter)
gtest_discover_tests(
  simulation_test
  TEST_PREFIX simulation.format1.
  TEST_LIST first_format_tests
  TEST_FILTER "${first_format_filter}-*Slow*"
  PROPERTIES ENVIRONMENT FLOWDISK_TEST_FIRST_FORMAT=1
  DISCOVERY_MODE PRE_TEST)
