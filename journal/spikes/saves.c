// Saves of SIZE bytes, spread over 96 files, by THREADS threads. Prints CPU, context switches and latency a save.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
enum { FILES = 96, N = 1920 };
static char *mode, *dir; static int size, threads, fds[FILES];
#define IS(m) !strcmp(mode, m)
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static char *name(int f, char *p) { sprintf(p, "%s/%d", dir, f); return p; }
static void *run(void *arg) {
    long me = (long)arg; char p[256]; struct stat s;
    char *buf = aligned_alloc(2<<20, 2<<20); madvise(buf, 2<<20, MADV_HUGEPAGE); memset(buf, 7, 2<<20);
    for (int i = me, k = 1; i < N; i += threads, k++) {
        int f = i % FILES, fd = fds[f]; off_t at = (off_t)(i / FILES) * size * (IS("dense") || IS("over") ? 1 : 4);
        if (IS("log")) { fd = fds[me]; at = (off_t)k * size; }
        if (IS("today")) { stat(name(f, p), &s); fd = open(p, O_RDWR | O_CREAT | O_DIRECT, 0600); }
        if (pwrite(fd, buf, size, at) != size) abort();
        if (!IS("nosync") && !IS("dsync") && !(IS("log") && k % 8)) fdatasync(fd);
        if (IS("today")) close(fd);
    }
    return 0;
}
int main(int c, char **v) {
    mode = v[1]; size = atoi(v[2]) << 10; threads = atoi(v[3]); dir = getenv("TMPDIR"); char p[256];
    for (int f = 0; f < FILES; f++) {
        unlink(name(f, p));
        fds[f] = open(p, O_RDWR | O_CREAT | (IS("buffered") ? 0 : O_DIRECT) | (IS("dsync") ? O_DSYNC : 0), 0600);
        if (IS("falloc")) fallocate(fds[f], 0, 0, 4L * size * N / FILES);
        if (IS("sized")) ftruncate(fds[f], 64 << 20);
        if (IS("over")) { char *z = aligned_alloc(4096, size * N / FILES); pwrite(fds[f], z, size * N / FILES, 0); free(z); }
        fsync(fds[f]);
    }
    struct rusage a, b; getrusage(RUSAGE_SELF, &a); double t = now(); pthread_t id[64];
    for (long i = 0; i < threads; i++) pthread_create(id + i, 0, run, (void *)i);
    for (int i = 0; i < threads; i++) pthread_join(id[i], 0);
    t = now() - t; getrusage(RUSAGE_SELF, &b);
#define US(r) (r.ru_stime.tv_sec * 1e6 + r.ru_stime.tv_usec + r.ru_utime.tv_sec * 1e6 + r.ru_utime.tv_usec)
    printf("%-9s %4d KiB: %4.0f us CPU, %.1f switches, %5.0f us a save\n", mode, size >> 10, (US(b) - US(a)) / N, (double)(b.ru_nvcsw - a.ru_nvcsw) / N, t * threads / N * 1e6);
}
