/* Preloaded, it fails some operations on files, and changes no byte. $FILE_ERROR is "KINDS ERRNO SKIP COUNT PATTERN": of
 * the operations of those kinds on paths that match, COUNT fail after the first SKIP. Each failure makes the folder
 * $FILE_ERROR_MARK. While the file $FILE_ERROR_PAUSE exists, nothing is counted. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fnmatch.h>
#include <limits.h>
#include <linux/fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(const char *kind, int fd, const char *path) {
    static int seen;
    char kinds[64], pattern[256], link[64], name[PATH_MAX] = "";
    const char *fault = getenv("FILE_ERROR");
    int error, skip, count;
    if (!fault || sscanf(fault, "%63s %d %d %d %255s", kinds, &error, &skip, &count, pattern) != 5) return 0;
    if (!strstr(kinds, kind)) return 0;
    if (!path || *path != '/') {
        snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
        if (readlink(link, name, sizeof name - 1) < 0) return 0;
        path = name;
    }
    if (fnmatch(pattern, path, 0) || !access(getenv("FILE_ERROR_PAUSE"), F_OK)) return 0;
    int number = __atomic_fetch_add(&seen, 1, __ATOMIC_SEQ_CST);
    if (number < skip || number >= skip + count) return 0;
    syscall(SYS_mkdirat, AT_FDCWD, getenv("FILE_ERROR_MARK"), 0700);
    return errno = error, 1;
}

#define WRAP(kind, fd, path, type, failure, name, parameters, arguments) \
    type name parameters { \
        return fails(kind, fd, path) ? failure : ((type(*) parameters)dlsym(RTLD_NEXT, #name))arguments; \
    }
#define ON_PATH(kind, name, parameters, arguments) WRAP(kind, -1, path, int, -1, name, parameters, arguments)
#define ON_FILE(kind, type, name, parameters, arguments) WRAP(kind, fd, NULL, type, -1, name, parameters, arguments)

ON_PATH("open", open64, (const char *path, int flags, int mode), (path, flags, mode))
ON_PATH("stat", stat64, (const char *path, void *to), (path, to))
ON_PATH("rename", rename, (const char *path, const char *to), (path, to))
ON_PATH("remove", unlink, (const char *path), (path))
ON_PATH("mkdir", mkdir, (const char *path, unsigned mode), (path, mode))
ON_FILE("read", ssize_t, read, (int fd, void *to, size_t length), (fd, to, length))
ON_FILE("read", ssize_t, pread64, (int fd, void *to, size_t length, off64_t at), (fd, to, length, at))
ON_FILE("write", ssize_t, write, (int fd, const void *from, size_t length), (fd, from, length))
ON_FILE("write", ssize_t, pwrite64, (int fd, const void *from, size_t length, off64_t at), (fd, from, length, at))
ON_FILE("sync", int, fsync, (int fd), (fd))
ON_FILE("sync", int, fdatasync, (int fd), (fd))
ON_FILE("lock", int, flock, (int fd, int how), (fd, how))
WRAP("list", -1, path, void *, NULL, opendir, (const char *path), (path))
WRAP("remove", fd, path, int, -1, unlinkat, (int fd, const char *path, int flags), (fd, path, flags))
WRAP("stat", fd, path, int, -1, statx, (int fd, const char *path, int flags, unsigned mask, void *to), (fd, path, flags, mask, to))
