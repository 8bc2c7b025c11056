// For LD_PRELOAD. While the file $SYNC_FLAG exists, a sync of the manifest by one of RocksDB's own
// threads does its work, takes a while, and then reports EIO. Each failure adds a byte to that file.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
  char link[32], path[4096] = "", thread[16] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  prctl(PR_GET_NAME, thread);
  int is_struck = !strncmp(thread, "rocksdb:", 8) && readlink(link, path, sizeof path - 1) > 0 &&
                  strstr(path, "MANIFEST");
  int flag = is_struck ? open(getenv("SYNC_FLAG"), O_WRONLY | O_APPEND) : -1;
  int fails = flag >= 0 && write(flag, "x", 1) == 1;
  if (flag >= 0) close(flag);
  int result = syscall(SYS_fdatasync, file);
  if (!fails) return result;
  sleep(2);
  errno = EIO;
  return -1;
}
