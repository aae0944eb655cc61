# Builds as part of Listcast, or on its own against the installed SDK.
cmake_minimum_required(VERSION 3.25)
project(listcast_examples LANGUAGES C CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(Listcast 0.1 REQUIRED)
endif()

add_executable(chat_cpp chat.cc)
target_link_libraries(chat_cpp PRIVATE Listcast::listcast)

add_executable(chat_c chat.c)
target_link_libraries(chat_c PRIVATE Listcast::listcast)
