/* Preloaded, it makes a disk fail under the log. The text "a bad sector" cannot be read back, and while the file
 * $DISK_IS_FULL exists there is no room for a new file. While $DISK_HANGS exists, one replica thread opens no file. */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <linux/fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_set(const char *name) { return getenv(name) && !access(getenv(name), F_OK); }

static int is_log(int fd) {
    char link[64], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".raftlog");
}

ssize_t pread64(int fd, void *to, size_t length, off64_t at) {
    static const char bad[] = "a bad sector";
    ssize_t count = syscall(SYS_pread64, fd, to, length, at);
    if (count > 0 && memmem(to, count, bad, strlen(bad)) && is_log(fd)) return errno = EIO, -1;
    return count;
}

ssize_t pwrite64(int fd, const void *from, size_t length, off64_t at) {
    if (is_set("DISK_IS_FULL") && is_log(fd) && !lseek(fd, 0, SEEK_END)) return errno = ENOSPC, -1;
    return syscall(SYS_pwrite64, fd, from, length, at);
}

int open64(const char *path, int flags, int mode) {
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    while (!strcmp(thread, "replicas-1") && is_set("DISK_HANGS")) usleep(10000);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
