// Preloaded into a worker, and so into its keepers. While the file $CUT exists, nothing that they send over TCP
// arrives. While $SUSPENDED exists, their monotonic clock stands still, as it does in a suspend.
// No alarm rings in a suspend either, so a keeper that a test has stopped stays so.
// While $STUCK exists, what they kill does not die, like a process that waits for a disk.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))

static int is_on(const char *variable) { return access(getenv(variable), F_OK) == 0; }

static int is_cut(int socket) {
    int domain;
    socklen_t size = sizeof domain;
    return is_on("CUT") && getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0 && domain != AF_UNIX;
}

ssize_t send(int socket, const void *bytes, size_t count, int flags) {
    return is_cut(socket) ? (ssize_t)count : REAL(send)(socket, bytes, count, flags);
}

ssize_t writev(int socket, const struct iovec *parts, int count) {
    return is_cut(socket) ? (ssize_t)parts[0].iov_len : REAL(writev)(socket, parts, count);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static __thread struct timespec last;
    if (clock != CLOCK_MONOTONIC) return REAL(clock_gettime)(clock, time);
    if (!last.tv_sec || !is_on("SUSPENDED")) REAL(clock_gettime)(clock, &last);
    *time = last;
    return 0;
}

int timer_settime(timer_t timer, int flags, const struct itimerspec *next, struct itimerspec *last) { return 0; }

int kill(pid_t process, int signal) { return signal == SIGKILL && is_on("STUCK") ? 0 : REAL(kill)(process, signal); }

int killpg(pid_t group, int signal) { return kill(-group, signal); }
