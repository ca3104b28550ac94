// Two ways to let one task's kill -0 see another task's process, and why each fails: see ../bugs/open/live-pid-lock-looks-stale.md.
// Build with: gcc kill-0-across-tasks.c -lpthread
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>
static void *spawner(void *_) {
  unsigned long attr[3] = {0, 0, 2};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (syscall(446, syscall(444, attr, sizeof attr, 0), 0)) perror("landlock");
  int pid = getpid(), tid = gettid();
  if (!fork()) { printf("process: %d, thread: %d\n", kill(pid, SIGCONT), kill(tid, SIGCONT)); fflush(stdout); _exit(0); }
  wait(0); return 0;
}
static void nothing(int _) {}
int main() {
  pthread_t t; pthread_create(&t, 0, spawner, 0); pthread_join(t, 0);
  struct sock_filter f[] = {BPF_STMT(BPF_LD|BPF_W|BPF_ABS, 0), BPF_JUMP(BPF_JMP|BPF_JEQ, SYS_kill, 0, 3),
    BPF_STMT(BPF_LD|BPF_W|BPF_ABS, offsetof(struct seccomp_data, args[1])), BPF_JUMP(BPF_JMP|BPF_JEQ, 0, 0, 1),
    BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  struct sock_fprog p = {6, f}; prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  int l = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER|32, &p);
  if (l < 0) return perror("seccomp"), 1;
  if (!fork()) { alarm(20); for (;;) { struct seccomp_notif n = {0}; if (ioctl(l, SECCOMP_IOCTL_NOTIF_RECV, &n)) continue;
      struct seccomp_notif_resp r = {.id = n.id}; ioctl(l, SECCOMP_IOCTL_NOTIF_SEND, &r); if (n.data.args[0] == 1234567) _exit(0); } }
  system("timeout 15 dash -c 'n=0; i=0; while [ $i -lt 2000 ]; do i=$((i+1)); true & kill -0 $$ 2>/dev/null || n=$((n+1)); done; echo dash: $n of 2000 calls called a live process dead'");
  kill(1234567, 0); wait(0);
}
