// For LD_PRELOAD. While the file $SYNC_FLAG exists, a change of RocksDB's options is slow to sync, and
// the volume fills meanwhile. One write of a flush finds no space. From then on each sync of the
// manifest does its work and reports ENOSPC, and adds a byte to that file.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static _Atomic enum { AT_REST, CHANGING, FULL } stage;

// A node that changes no option within five seconds of its start meets the fault all the same.
static time_t started;
__attribute__((constructor)) static void note_start(void) { started = time(NULL); }
static void stop_waiting(void) {
  if (stage == AT_REST && time(NULL) - started > 5) stage = CHANGING;
}

static int is_struck(const char *thread_start, int file, const char *name) {
  char link[32], path[4096] = "", thread[16] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  prctl(PR_GET_NAME, thread);
  return strstr(thread, thread_start) == thread && !access(getenv("SYNC_FLAG"), F_OK) &&
         readlink(link, path, sizeof path - 1) > 0 && strstr(path, name);
}

int fsync(int file) {
  if (is_struck("disk-reclaimer", file, "OPTIONS")) {
    if (stage == AT_REST) stage = CHANGING;
    sleep(3);
  }
  return syscall(SYS_fsync, file);
}

ssize_t write(int file, const void *bytes, size_t count) {
  stop_waiting();
  if (stage != CHANGING || !is_struck("rocksdb:high", file, ".sst")) return syscall(SYS_write, file, bytes, count);
  stage = FULL;
  errno = ENOSPC;
  return -1;
}

int fdatasync(int file) {
  int result = syscall(SYS_fdatasync, file);
  if (stage != FULL || !is_struck("", file, "MANIFEST")) return result;
  int flag = open(getenv("SYNC_FLAG"), O_WRONLY | O_APPEND);
  syscall(SYS_write, flag, "x", 1);
  close(flag);
  errno = ENOSPC;
  return -1;
}
