// For LD_PRELOAD. While the file $SPACE_FLAG exists, a compaction that has dropped large values finds
// no space for its record in the manifest. Each failure adds a byte to that file.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

// The tag with which a record counts a blob file's garbage.
static const char GARBAGE[] = {0x91, 0x03};

ssize_t write(int file, const void *bytes, size_t count) {
  char link[32], path[4096] = "", thread[16] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  prctl(PR_GET_NAME, thread);
  int is_struck = !strcmp(thread, "rocksdb:low") && memmem(bytes, count, GARBAGE, sizeof GARBAGE) &&
                  readlink(link, path, sizeof path - 1) > 0 && strstr(path, "MANIFEST");
  int flag = is_struck ? open(getenv("SPACE_FLAG"), O_WRONLY | O_APPEND) : -1;
  if (flag < 0) return syscall(SYS_write, file, bytes, count);
  syscall(SYS_write, flag, "x", 1);
  close(flag);
  errno = ENOSPC;
  return -1;
}
