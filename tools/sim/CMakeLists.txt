add_subdirectory(runtime)
add_subdirectory(cluster)
add_subdirectory(seeds)
add_subdirectory(dunvale)
