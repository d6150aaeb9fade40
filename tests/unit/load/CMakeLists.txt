flowdisk_add_test(load flowdisk_load)
target_compile_definitions(load_test PRIVATE SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")
