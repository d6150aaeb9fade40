flowdisk_add_library(api flowdisk_manager flowdisk_linux Boost::headers Threads::Threads)

# Turns the dashboard's files into the initializers that web_assets.cc includes.
set(web_directory ${PROJECT_SOURCE_DIR}/web)
file(GLOB web_files CONFIGURE_DEPENDS ${web_directory}/*.html ${web_directory}/*.css
     ${web_directory}/*.js ${web_directory}/*.svg)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${web_files})
set(initializers "")
foreach(web_file IN LISTS web_files)
  get_filename_component(name ${web_file} NAME)
  file(READ ${web_file} content)
  string(APPEND initializers "{\"/${name}\", R\"asset(${content})asset\"},\n")
endforeach()
file(CONFIGURE OUTPUT web_assets.inc CONTENT "@initializers@" @ONLY)
target_include_directories(flowdisk_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
