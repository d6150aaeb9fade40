// Direct I/O for a test guest. Each 512-byte sector holds its own number and a version.
//
//   guest_io write|check DEVICE OFFSET BLOCK_BYTES BLOCK_COUNT STRIDE DEPTH VERSION
//   guest_io load DEVICE OFFSET BLOCK_BYTES BLOCK_COUNT STRIDE DEPTH READ_PERCENT
//   guest_io poll DEVICE OFFSET BLOCK_BYTES BLOCK_COUNT STRIDE 1 USE_POLLING
//   guest_io repeat FILE 0 READ_BYTES READ_COUNT 0 0 0
//   guest_io register PCI_RESOURCE OFFSET REGISTER_BYTES 0 0 0 VALUE
//
// "load" runs random, verified requests until the file /stop exists. "load" and "poll" print
// "MILLISECONDS COMPLETION_COUNT" lines.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int device;
static uint64_t offset, block_bytes, block_count, stride, depth, parameter;

static long get_milliseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static uint64_t make_word(uint64_t block, uint64_t index, uint64_t version) {
  return version << 32 | (uint32_t)((offset + block * stride) / 512 + index / 64);
}

static int run_polled_reads(void) {
  struct io_uring_params options = {.flags = parameter ? IORING_SETUP_IOPOLL : 0};
  int ring = syscall(SYS_io_uring_setup, 1, &options);
  if (ring < 0) {
    return perror("io_uring_setup"), 2;
  }
  char* rings = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
  struct io_uring_sqe* entry =
      mmap(0, 64, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
  void* buffer = aligned_alloc(4096, block_bytes);
  for (uint64_t block = 0; block < block_count; ++block) {
    *entry = (struct io_uring_sqe){.opcode = IORING_OP_READ,
                                   .fd = device,
                                   .addr = (uintptr_t)buffer,
                                   .len = block_bytes,
                                   .off = offset + block * stride};
    __atomic_add_fetch((unsigned*)(rings + options.sq_off.tail), 1, __ATOMIC_SEQ_CST);
    for (int count = 1; *(volatile unsigned*)(rings + options.cq_off.tail) == block; count = 0) {
      syscall(SYS_io_uring_enter, ring, count, 1, IORING_ENTER_GETEVENTS, 0, 0);
    }
    int result =
        ((struct io_uring_cqe*)(rings + options.cq_off.cqes))[block % options.cq_entries].res;
    if (result != block_bytes) {
      return printf("ERROR: result %d\n", result), 1;
    }
    __atomic_add_fetch((unsigned*)(rings + options.cq_off.head), 1, __ATOMIC_SEQ_CST);
    printf("%ld %lu\n", get_milliseconds(), block + 1);
  }
  return 0;
}

static int write_register(const char* path) {
  char* base = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(path, O_RDWR), 0);
  if (base == MAP_FAILED) {
    return perror("mmap"), 2;
  }
  if (block_bytes == 1) {
    *(volatile uint8_t*)(base + offset) = parameter;
  }
  if (block_bytes == 2) {
    *(volatile uint16_t*)(base + offset) = parameter;
  }
  if (block_bytes == 4) {
    *(volatile uint32_t*)(base + offset) = parameter;
  }
  return 0;
}

static int repeat_read(const char* path) {
  char buffer[4096];
  const int file = open(path, O_RDONLY);
  for (uint64_t index = 0; index < block_count; ++index) {
    if (pread(file, buffer, block_bytes, 0) <= 0) {
      return perror("pread"), 2;
    }
  }
  return 0;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 9) {
    return 2;
  }
  setlinebuf(stdout);
  uint64_t* numbers[] = {&offset, &block_bytes, &block_count, &stride, &depth, &parameter};
  for (int index = 0; index < 6; ++index) {
    *numbers[index] = strtoul(arguments[3 + index], 0, 0);
  }
  if (!strcmp(arguments[1], "register")) {
    return write_register(arguments[2]);
  }
  if (!strcmp(arguments[1], "repeat")) {
    return repeat_read(arguments[2]);
  }
  if ((device = open(arguments[2], O_RDWR | O_DIRECT)) < 0) {
    return perror("open"), 2;
  }
  if (!strcmp(arguments[1], "poll")) {
    return run_polled_reads();
  }
  const int is_load = !strcmp(arguments[1], "load"), is_check = !strcmp(arguments[1], "check");
  aio_context_t context = 0;
  if (syscall(SYS_io_setup, depth, &context)) {
    return perror("io_setup"), 2;
  }
  struct iocb* requests = calloc(depth, sizeof *requests);
  struct io_event* events = calloc(depth, sizeof *events);
  uint64_t *free_slots = calloc(depth, 8), *versions = calloc(block_count, 8);
  char *is_busy = calloc(block_count, 1), *buffers = aligned_alloc(4096, 2 * depth * block_bytes);
  if (getenv("USE_HUGE_PAGES")) {
    buffers = mmap(0, 2 * depth * block_bytes, PROT_READ | PROT_WRITE,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_HUGETLB, -1, 0);
    if (buffers == MAP_FAILED) {
      return perror("mmap"), 2;
    }
  }
  uint64_t free_count = depth, next_block = 0, completion_count = 0, error_count = 0, version = 0;
  for (uint64_t slot = 0; slot < depth; ++slot) {
    free_slots[slot] = slot;
  }
  long print_time = 0;
  for (int is_stopping = 0;;) {
    while (free_count > 0 && (is_load ? !is_stopping : next_block < block_count)) {
      uint64_t slot = free_slots[--free_count], block = next_block++;
      while (is_load && is_busy[block = random() % block_count]) {
      }
      is_busy[block] = 1;
      const int is_read = is_load ? versions[block] && random() % 100 < parameter : is_check;
      if (!is_load || !is_read) {
        versions[block] = is_load ? ++version : parameter;
      }
      uint64_t* words = (uint64_t*)(buffers + (2 * slot + is_read) * block_bytes);
      for (uint64_t index = 0; !is_read && index < block_bytes / 8; index += 32) {
        words[index] = make_word(block, index, versions[block]);
      }
      struct iocb* request = &requests[slot];
      *request = (struct iocb){.aio_data = block,
                               .aio_fildes = device,
                               .aio_buf = (uintptr_t)words,
                               .aio_lio_opcode = is_read ? IOCB_CMD_PREAD : IOCB_CMD_PWRITE,
                               .aio_nbytes = block_bytes,
                               .aio_offset = offset + block * stride};
      if (syscall(SYS_io_submit, context, 1, &request) != 1) {
        return perror("io_submit"), 2;
      }
    }
    if (free_count == depth) {
      break;
    }
    const long count = syscall(SYS_io_getevents, context, 1, depth, events, 0);
    const long now = get_milliseconds();
    for (long event = 0; event < count; ++event) {
      const struct iocb* request = (struct iocb*)events[event].obj;
      const uint64_t block = events[event].data, *words = (uint64_t*)request->aio_buf;
      is_busy[block] = 0;
      free_slots[free_count++] = request - requests;
      ++completion_count;
      if (events[event].res != block_bytes) {
        if (error_count++ < 3) {
          printf("ERROR: block %lu: result %lld\n", block, events[event].res);
        }
        continue;
      }
      for (uint64_t index = 0; request->aio_lio_opcode == IOCB_CMD_PREAD && index < block_bytes / 8;
           index += 32) {
        if (words[index] != make_word(block, index, versions[block])) {
          if (error_count++ < 3) {
            printf("ERROR: block %lu: expected %#lx, got %#lx\n", block,
                   make_word(block, index, versions[block]), words[index]);
          }
          break;
        }
      }
    }
    if (is_load && now >= print_time + 20) {
      printf("%ld %lu\n", print_time = now, completion_count);
      is_stopping = access("/stop", F_OK) == 0;
    }
  }
  printf("completions=%lu errors=%lu\n", completion_count, error_count);
  return error_count > 0;
}
