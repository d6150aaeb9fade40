add_executable(flowdisk-tcp-probe main.cc)
target_link_libraries(flowdisk-tcp-probe PRIVATE fmt::fmt Threads::Threads)
