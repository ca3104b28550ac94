// Saves of COUNT pieces of SIZE KiB with holes between, each with one sync. Prints CPU, context switches and latency a save.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
enum { FILES = 8, N = 96 };
#define IS(m) !strncmp(mode, m, strlen(m))
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
int main(int c, char **v) {
    char *mode = v[1], p[256]; int size = atoi(v[2]) << 10, count = atoi(v[3]), fds[FILES];
    char *buf = aligned_alloc(2<<20, 2<<20); madvise(buf, 2<<20, MADV_HUGEPAGE); memset(buf, 7, 2<<20);
    for (int f = 0; f < FILES; f++) {
        sprintf(p, "%s/%d", getenv("TMPDIR"), f); unlink(p);
        fds[f] = open(p, O_RDWR | O_CREAT | (IS("buffered") ? 0 : O_DIRECT), 0600);
        if (IS("aio") || IS("uring") && !IS("uring-f")) ftruncate(fds[f], 256 << 20);
    }
    aio_context_t aio = 0; if (IS("aio")) syscall(SYS_io_setup, 64, &aio);
    struct io_uring_params u = {.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN}; int ring = syscall(SYS_io_uring_setup, 64, &u);
    char *sq = mmap(0, 8192, 3, MAP_SHARED, ring, 0); struct io_uring_sqe *sqes = mmap(0, 4096, 3, MAP_SHARED, ring, IORING_OFF_SQES);
    unsigned most[2] = {1, 1}; if (IS("uring-1")) syscall(SYS_io_uring_register, ring, IORING_REGISTER_IOWQ_MAX_WORKERS, most, 2);
    struct rusage a, b; getrusage(RUSAGE_SELF, &a); double t = now();
    for (int i = 0; i < N; i++) {
        int fd = fds[i % FILES]; off_t at = (off_t)(i / FILES) * count * size * 4;
        struct iocb cb[64] = {0}, *cbs[64]; struct io_event ev[64];
        if (IS("dense")) pwrite(fd, buf, size * count, at / 4);
        else for (int k = 0; k < count; k++) {
            off_t o = at + 4L * k * size;
            if (IS("uring-f")) fallocate(fd, 0, o, size);
            if (IS("aio")) cb[k] = (struct iocb){.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = fd, .aio_buf = (long)buf + k * size, .aio_nbytes = size, .aio_offset = o}, cbs[k] = cb + k;
            else if (IS("uring")) { unsigned *tail = (unsigned *)(sq + u.sq_off.tail), s = *tail & 63; sqes[s] = (struct io_uring_sqe){.opcode = IORING_OP_WRITE, .fd = fd, .addr = (long)buf + k * size, .len = size, .off = o}; ((unsigned *)(sq + u.sq_off.array))[s] = s; ++*tail; }
            else pwrite(fd, buf + k * size, size, o);
        }
        if (IS("aio") && (syscall(SYS_io_submit, aio, count, cbs) != count || syscall(SYS_io_getevents, aio, count, count, ev, 0) != count || ev[0].res != size)) abort();
        if (IS("uring")) { if (syscall(SYS_io_uring_enter, ring, count, count, IORING_ENTER_GETEVENTS, 0, 0) != count) abort(); *(unsigned *)(sq + u.cq_off.head) += count; }
        fdatasync(fd);
        if (IS("buffered")) posix_fadvise(fd, at, 4L * size * count, POSIX_FADV_DONTNEED);
    }
    t = now() - t; getrusage(RUSAGE_SELF, &b);
#define US(r) (r.ru_stime.tv_sec * 1e6 + r.ru_stime.tv_usec + r.ru_utime.tv_sec * 1e6 + r.ru_utime.tv_usec)
    printf("%-9s %d x %3d KiB: %4.0f us CPU, %4.1f switches, %5.0f us a save\n", mode, count, size >> 10, (US(b) - US(a)) / N, (double)(b.ru_nvcsw - a.ru_nvcsw) / N, t / N * 1e6);
}
