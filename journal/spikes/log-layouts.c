/* One store's writes in each layout, without Raft: log-layouts FOLDER LAYOUT BATCH_KIB. See ../one-log.md.
 * one: bodies and blobs in one file, and the bodies are punched out later. two: a log that is written over, and a file of blobs.
 * A trailing "d" writes the log around the cache. */
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static double now(int clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

int main(int count, char **words) {
    assert(count == 4 && !chdir(words[1]));
    int is_one = words[2][0] == 'o', direct = words[2][3] == 'd' ? O_DIRECT : 0;
    long batch = atol(words[3]) << 10, bodies = batch * 45 / 100 & ~4095, batches = (600L << 20) / batch;
    char *bytes = memset(aligned_alloc(4096, batch), 7, batch);
    int log = open("log", O_CREAT | O_WRONLY | direct, 0600), blobs = open("blobs", O_CREAT | O_WRONLY, 0600);
    long held = (64L << 20) / bodies;
    double began = now(CLOCK_MONOTONIC);
    for (long at = 0; at < batches; at++) {
        if (is_one) {
            assert(pwrite(log, bytes, batch, at * batch) == batch && !fdatasync(log));
        } else {
            assert(pwrite(blobs, bytes, batch - bodies, at * (batch - bodies)) > 0 && !fdatasync(blobs));
            assert(pwrite(log, bytes, bodies, at % held * bodies) == bodies && !fdatasync(log));
        }
    }
    double written = now(CLOCK_MONOTONIC);
    for (long at = 0; is_one && at < batches; at++) fallocate(log, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at * batch, bodies);
    printf("%s %s KiB: %.2f s + %.2f s of punching, %.2f s of CPU\n", words[2], words[3], written - began,
           now(CLOCK_MONOTONIC) - written, now(CLOCK_PROCESS_CPUTIME_ID));
    return unlink("log") || unlink("blobs");
}
