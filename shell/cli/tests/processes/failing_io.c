// Preloaded into a node to make its disk fail. While the file $FAULT_FILE exists it holds a line
// such as "sync 5 /log/": that operation fails with that errno on every path that contains that text.
// The operations are sync, write, read and rename.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int fails_on_path(const char *operation, const char *path) {
  char wanted[16], part[256];
  int error = 0;
  FILE *rule = fopen(getenv("FAULT_FILE"), "r");
  if (!rule) return 0;
  int fields = fscanf(rule, "%15s %d %255s", wanted, &error, part);
  fclose(rule);
  if (fields != 3 || strcmp(wanted, operation) || !strstr(path, part)) return 0;
  errno = error;
  return 1;
}

static int fails(const char *operation, int file) {
  char link[64], path[4096] = {0};
  if (access(getenv("FAULT_FILE"), F_OK)) return 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 && fails_on_path(operation, path);
}

int fsync(int file) { return fails("sync", file) ? -1 : REAL(fsync)(file); }

int fdatasync(int file) { return fails("sync", file) ? -1 : REAL(fdatasync)(file); }

ssize_t write(int file, const void *bytes, size_t count) {
  return fails("write", file) ? -1 : REAL(write)(file, bytes, count);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
  return fails("write", file) ? -1 : REAL(pwrite64)(file, bytes, count, at);
}

ssize_t pread(int file, void *bytes, size_t count, off_t at) {
  return fails("read", file) ? -1 : REAL(pread)(file, bytes, count, at);
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t at) {
  return fails("read", file) ? -1 : REAL(pread64)(file, bytes, count, at);
}

int rename(const char *from, const char *to) {
  return fails_on_path("rename", to) ? -1 : REAL(rename)(from, to);
}
