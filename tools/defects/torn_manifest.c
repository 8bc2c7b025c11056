// For LD_PRELOAD. While the file $SYNC_FLAG exists, a change of RocksDB's options and the manifest are
// slow to sync, so that the manifest's records queue up and are written together. Then the volume
// fills between a compaction's record and the next one. That write and all later ones to a manifest
// find no space, and each adds a byte to that file. No sync fails.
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
// Whether this thread has written a record that lists a new table, and has not synced it yet.
static __thread int has_record, has_table;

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
  if (stage == AT_REST && is_struck("disk-reclaimer", file, "OPTIONS")) {
    stage = CHANGING;
    while (stage != FULL) usleep(10000);
  }
  return syscall(SYS_fsync, file);
}

int fdatasync(int file) {
  if (is_struck("rocksdb:low", file, ".sst")) has_table = 1;
  if (is_struck("rocksdb:", file, "MANIFEST")) {
    has_record = has_table = 0;
    if (stage == CHANGING) usleep(700000);
  }
  return syscall(SYS_fdatasync, file);
}

ssize_t write(int file, const void *bytes, size_t count) {
  stop_waiting();
  if (stage == AT_REST || !is_struck("", file, "MANIFEST")) return syscall(SYS_write, file, bytes, count);
  if (stage != FULL && !has_record) {
    has_record = has_table;
    return syscall(SYS_write, file, bytes, count);
  }
  stage = FULL;
  int flag = open(getenv("SYNC_FLAG"), O_WRONLY | O_APPEND);
  syscall(SYS_write, flag, "x", 1);
  close(flag);
  errno = ENOSPC;
  return -1;
}
