// Makes an unpacked data directory look as if it had stayed where it was written.
//
// A node notes its machine and the birth time of its engine's folder, in order to tell a copy from
// the original. Both the release that wrote a fixture and the build that opens it run with this
// library preloaded, so that they see one machine and one folder, as they do in a real upgrade.

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <string.h>
#include <sys/stat.h>

int statx(int dir, const char *path, int flags, unsigned mask, struct statx *found) {
    int (*real)(int, const char *, int, unsigned, struct statx *) = dlsym(RTLD_NEXT, "statx");
    int result = real(dir, path, flags, mask, found);
    const char *name = result == 0 ? strrchr(path, '/') : NULL;
    if (name && strcmp(name, "/engine") == 0) {
        found->stx_mask |= STATX_BTIME;
        found->stx_btime = (struct statx_timestamp){.tv_sec = 1700000000};
    }
    return result;
}

int open64(const char *path, int flags, ...) {
    int (*real)(const char *, int, ...) = dlsym(RTLD_NEXT, "open64");
    va_list rest;
    va_start(rest, flags);
    mode_t mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, mode_t) : 0;
    va_end(rest);
    if (strcmp(path, "/etc/machine-id") == 0 || strstr(path, "/sys/class/dmi/") == path) {
        errno = ENOENT;
        return -1;
    }
    return real(path, flags, mode);
}

DIR *opendir(const char *path) {
    DIR *(*real)(const char *) = dlsym(RTLD_NEXT, "opendir");
    if (strcmp(path, "/sys/class/net") == 0) {
        errno = ENOENT;
        return NULL;
    }
    return real(path);
}
