// For LD_PRELOAD. Asking by name for the status of the file $STAT_PATH fails with EIO, and makes the
// file $STAT_FLAG, so that a test knows that the failure was delivered.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int statx(int directory, const char *path, int flags, unsigned mask, struct statx *status) {
  // Rust probes this call with a null path, which the header says cannot happen.
  const char *volatile name = path;
  if (!name || strcmp(name, getenv("STAT_PATH"))) {
    return syscall(SYS_statx, directory, path, flags, mask, status);
  }
  close(creat(getenv("STAT_FLAG"), 0600));
  errno = EIO;
  return -1;
}
