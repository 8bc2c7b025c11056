// For LD_PRELOAD. While the file $SYNC_FLAG exists, a sync of the log's directory reports EIO. Each
// failure adds a byte to that file, so that a test knows that it was delivered.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
  char link[32], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  ssize_t length = readlink(link, path, sizeof path - 1);
  int is_struck = length >= 4 && !strcmp(path + length - 4, "/log");
  int flag = is_struck ? open(getenv("SYNC_FLAG"), O_WRONLY | O_APPEND) : -1;
  int fails = flag >= 0 && write(flag, "x", 1) == 1;
  if (flag >= 0) close(flag);
  if (!fails) return syscall(SYS_fsync, file);
  errno = EIO;
  return -1;
}
