# flowdisk_add_library(NAME [DEPENDENCY...]): builds flowdisk_NAME from every .cc file in the
# current directory except main.cc.
function(flowdisk_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(flowdisk_${name} STATIC ${sources})
  target_include_directories(flowdisk_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                                                     ${PROJECT_SOURCE_DIR}/tools)
  target_link_libraries(flowdisk_${name} PUBLIC ${ARGN})
  # The objects of src/ hold both machine code and bitcode. Only the program flowdisk is linked from
  # the bitcode, because that is slow. See journal/link-time-optimization.md.
  string(FIND ${CMAKE_CURRENT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/src/ source_position)
  if(source_position EQUAL 0 AND NOT FLOWDISK_SANITIZERS)
    target_compile_options(flowdisk_${name} PRIVATE -flto=thin -ffat-lto-objects)
  endif()
endfunction()

# The programs that CTest runs.
add_custom_target(test_programs)

# flowdisk_add_test(NAME [DEPENDENCY...]): builds the GoogleTest program NAME_test from every .cc
# file in the current directory.
function(flowdisk_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  add_dependencies(test_programs ${name}_test)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST)
endfunction()

include(GoogleTest)
