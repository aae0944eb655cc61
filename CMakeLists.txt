cmake_minimum_required(VERSION 3.25)
project(listcast VERSION 0.3.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)

option(BUILD_TESTING "Build the tests" ON)

include(cmake/dependencies.cmake)
include(cmake/hardening.cmake)
include(cmake/targets.cmake)

listcast_add_subdirectories(src/* web emulation lab)
if(BUILD_TESTING)
  enable_testing()
  listcast_add_subdirectories(tests/unit/* tests/* experiments/* examples bench bench/*)
endif()

include(cmake/package.cmake)
