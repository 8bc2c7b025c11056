// Kills the process just before the call that would make its Nth change to a file. N is $KILL_AT_CALL.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/types.h>

static atomic_int calls;

static void count(void) {
    if (++calls == atoi(getenv("KILL_AT_CALL"))) {
        raise(SIGKILL);
    }
}

#define COUNTED(type, name, parameters, arguments, counts) \
    type name parameters { \
        if (counts) { \
            count(); \
        } \
        return ((type(*) parameters)dlsym(RTLD_NEXT, #name))arguments; \
    }

COUNTED(ssize_t, write, (int fd, const void *bytes, size_t n), (fd, bytes, n), fd > 2)
COUNTED(ssize_t, pwrite, (int fd, const void *bytes, size_t n, off_t at), (fd, bytes, n, at), 1)
COUNTED(ssize_t, pwrite64, (int fd, const void *bytes, size_t n, off_t at), (fd, bytes, n, at), 1)
COUNTED(int, rename, (const char *from, const char *to), (from, to), 1)
COUNTED(int, linkat, (int a, const char *from, int b, const char *to, int f), (a, from, b, to, f), 1)
COUNTED(int, unlink, (const char *path), (path), 1)
COUNTED(int, unlinkat, (int dir, const char *path, int flags), (dir, path, flags), 1)
COUNTED(int, mkdir, (const char *path, mode_t mode), (path, mode), 1)
