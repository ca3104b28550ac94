// Preloaded into each node, so that its clock and disk can misbehave without root.
// It also gives the node's connections a source address of their own, by which the proxy knows them.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// In the order of `Dial`, in node.rs.
enum { CLOCK_SECONDS, SYNC_MICROSECONDS, DISK_FULL, SYNC_FAILS, CRASH_IN_CHECKPOINT, SKIP_SYNCS, DIALS };

static const volatile int64_t *dials;
static in_addr_t source;

#define REAL(name) ({ static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name); real; })

static int64_t dial(int which) { return dials ? dials[which] : 0; }

__attribute__((constructor)) static void start(void) {
    // No node outlives the harness, however that ends.
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    // That would also kill a worker's keepers with it, before they had ended its programs.
    if (getenv("FAULTS_SPARE_CHILDREN")) unsetenv("LD_PRELOAD");
    source = inet_addr(getenv("FAULTS_SOURCE"));
    int file = open(getenv("FAULTS_DIALS"), O_RDONLY);
    void *mapped = mmap(0, DIALS * sizeof(int64_t), PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort();
    dials = mapped;
    close(file);
}

int connect(int socket, __CONST_SOCKADDR_ARG to, socklen_t length) {
    if (to.__sockaddr__->sa_family == AF_INET) {
        struct sockaddr_in from = {.sin_family = AF_INET, .sin_addr.s_addr = source};
        bind(socket, (struct sockaddr *)&from, sizeof from);
    }
    return REAL(connect)(socket, to, length);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = REAL(clock_gettime)(clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += dial(CLOCK_SECONDS);
    return result;
}

static void crash_if_checkpoint(int file) {
    if (!dial(CRASH_IN_CHECKPOINT)) return;
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "checkpoint")) kill(getpid(), SIGKILL);
}

static int is_full(int file) {
    struct stat about;
    if (!dial(DISK_FULL) || file <= STDERR_FILENO || fstat(file, &about) || !S_ISREG(about.st_mode)) return 0;
    errno = ENOSPC;
    return 1;
}

static int sync_fails(int file) {
    crash_if_checkpoint(file);
    if (dial(SYNC_MICROSECONDS)) usleep(dial(SYNC_MICROSECONDS));
    if (!dial(SYNC_FAILS)) return 0;
    errno = EIO;
    return 1;
}

int fsync(int file) { return sync_fails(file) ? -1 : dial(SKIP_SYNCS) ? 0 : REAL(fsync)(file); }
int fdatasync(int file) { return sync_fails(file) ? -1 : dial(SKIP_SYNCS) ? 0 : REAL(fdatasync)(file); }

ssize_t write(int file, const void *bytes, size_t count) {
    return is_full(file) ? -1 : REAL(write)(file, bytes, count);
}

ssize_t writev(int file, const struct iovec *parts, int count) {
    return is_full(file) ? -1 : REAL(writev)(file, parts, count);
}

ssize_t pwrite(int file, const void *bytes, size_t count, off_t offset) {
    return is_full(file) ? -1 : REAL(pwrite)(file, bytes, count, offset);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    return is_full(file) ? -1 : REAL(pwrite64)(file, bytes, count, offset);
}
