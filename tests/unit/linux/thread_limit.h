#pragma once

#include <gtest/gtest.h>
#include <pthread.h>

namespace flowdisk {

/// Makes `pthread_create` fail with `EAGAIN`, as a thread limit does for an unprivileged user.
class ThreadLimit {
 public:
  ThreadLimit() {
    pthread_getattr_default_np(&attributes_);
    pthread_attr_getstacksize(&attributes_, &stack_bytes_);
    set_stack_size(size_t{1} << 60);
  }
  ~ThreadLimit() {
    set_stack_size(stack_bytes_);
    pthread_attr_destroy(&attributes_);
  }

 private:
  void set_stack_size(size_t stack_bytes) {
    pthread_attr_setstacksize(&attributes_, stack_bytes);
    EXPECT_EQ(pthread_setattr_default_np(&attributes_), 0);
  }

  pthread_attr_t attributes_{};
  size_t stack_bytes_ = 0;
};

}  // namespace flowdisk
