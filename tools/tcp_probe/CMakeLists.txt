add_executable(flowdisk-tcp-probe main.cc)
target_link_libraries(flowdisk-tcp-probe PRIVATE Boost::headers fmt::fmt Threads::Threads)
