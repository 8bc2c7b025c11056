// For LD_PRELOAD. Opening RocksDB's file CURRENT works $GOOD_OPENS times, and then fails with EIO.
// A failure makes the file $OPEN_FLAG, so that a test knows that it was delivered.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open(const char *path, int flags, ...) {
  static _Atomic int count;
  va_list rest;
  va_start(rest, flags);
  int mode = flags & O_CREAT ? va_arg(rest, int) : 0;
  va_end(rest);
  if (!strstr(path, "/CURRENT") || count++ < atoi(getenv("GOOD_OPENS"))) {
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
  }
  close(creat(getenv("OPEN_FLAG"), 0600));
  errno = EIO;
  return -1;
}

int open64(const char *, int, ...) __attribute__((alias("open")));
