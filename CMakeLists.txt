cmake_minimum_required(VERSION 3.25)
project(flowdisk VERSION 0.3.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
option(BUILD_TESTING "Build the tests" ON)
set(FLOWDISK_SANITIZERS "" CACHE STRING "Comma-separated value of -fsanitize")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer
                    -ffile-prefix-map=${PROJECT_SOURCE_DIR}=.)
add_compile_options(-flto=thin -ffat-lto-objects)
if(FLOWDISK_SANITIZERS)
  add_compile_options(-fsanitize=${FLOWDISK_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${FLOWDISK_SANITIZERS})
endif()

find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)

include(cmake/targets.cmake)

file(GLOB component_lists CONFIGURE_DEPENDS src/*/CMakeLists.txt tools/*/CMakeLists.txt)
if(BUILD_TESTING)
  find_package(GTest REQUIRED)
  enable_testing()
  file(GLOB test_lists CONFIGURE_DEPENDS benchmarks/CMakeLists.txt tests/*/CMakeLists.txt
       tests/unit/*/CMakeLists.txt)
endif()
foreach(component_list IN LISTS component_lists test_lists)
  get_filename_component(component_directory ${component_list} DIRECTORY)
  add_subdirectory(${component_directory})
endforeach()

add_subdirectory(packaging)
