# add_fuzzer(NAME RUN_COUNT DEPENDENCY...): builds NAME_fuzzer, and a test that runs it RUN_COUNT
# times. README.md describes longer, coverage-guided runs.
function(add_fuzzer name run_count)
  add_executable(${name}_fuzzer ${name}_fuzzer.cc)
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
  add_dependencies(test_programs ${name}_fuzzer)
  # Comparison tracing feeds addresses into the mutations, which would make the test vary.
  add_test(NAME fuzz.${name}
           COMMAND ${name}_fuzzer -runs=${run_count} -seed=1 -use_cmp=0 -use_memmem=0 -verbosity=0)
endfunction()

add_fuzzer(api 50 flowdisk_sim_cluster flowdisk_api)
add_fuzzer(nbd 5000 flowdisk_nbd flowdisk_sim_runtime)
add_fuzzer(store 300 flowdisk_store flowdisk_sim_runtime)
add_fuzzer(text 5000 flowdisk_config flowdisk_metadata flowdisk_api)
add_fuzzer(tls 2000 flowdisk_linux flowdisk_sim_runtime)
add_fuzzer(vhost 1500 flowdisk_vhost flowdisk_sim_vhost)
add_fuzzer(wire 100 flowdisk_sim_cluster)
add_test(NAME fuzz.wire.map_with_fewer_servers
         COMMAND wire_fuzzer ${CMAKE_CURRENT_SOURCE_DIR}/regressions/map-with-fewer-servers.bin)
add_test(NAME fuzz.nbd.close_behind_unread_data
         COMMAND nbd_fuzzer ${CMAKE_CURRENT_SOURCE_DIR}/regressions/close-behind-unread-data.bin)
