/* Preloaded, it makes a disk fail under the log's engine. The text "a bad sector" cannot be read back, and while the file
 * $DISK_IS_FULL exists there is no room for copies of entries. */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int fd, void *to, size_t length, off_t at) {
    static const char bad[] = "a bad sector";
    ssize_t count = syscall(SYS_pread64, fd, to, length, at);
    if (count > 0 && memmem(to, count, bad, strlen(bad))) return errno = EIO, -1;
    return count;
}

ssize_t pwrite(int fd, const void *from, size_t length, off_t at) {
    char link[64], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (!access(getenv("DISK_IS_FULL"), F_OK) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".rewrite"))
        return errno = ENOSPC, -1;
    return syscall(SYS_pwrite64, fd, from, length, at);
}
