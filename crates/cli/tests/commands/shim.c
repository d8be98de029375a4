// Stands between a program and the system, by LD_PRELOAD. It works in the current folder.
//
// Each synced path goes to the file "synced". With DIE_BEFORE_SYNC the program is killed once data-0/result.json
// has its name, before that is synced. With BAD_READ one read of the socket fails with that error. The
// machine has slept for 1,000 s, and for 65 s more once there is a file "asleep".

#define _GNU_SOURCE

#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int fsync(int fd) {
    char link[32], path[4096] = "";
    if (getenv("DIE_BEFORE_SYNC") && access("data-0/result.json", F_OK) == 0) kill(getpid(), SIGKILL);
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    FILE *log = fopen("synced", "a");
    if (readlink(link, path, sizeof path - 1) > 0) fprintf(log, "%s\n", path);
    fclose(log);
    return syscall(SYS_fsync, fd);
}

int recvmmsg(int fd, struct mmsghdr *messages, unsigned count, int flags, struct timespec *timeout) {
    static int reads;
    if (getenv("BAD_READ") && ++reads == 50) {
        fclose(fopen("refused", "w"));
        return errno = atoi(getenv("BAD_READ")), -1;
    }
    return syscall(SYS_recvmmsg, fd, messages, count, flags, timeout);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock == CLOCK_BOOTTIME ? CLOCK_MONOTONIC : clock, time);
    if (clock == CLOCK_BOOTTIME) time->tv_sec += access("asleep", F_OK) == 0 ? 1065 : 1000;
    if (clock == CLOCK_REALTIME && access("paused", F_OK) == 0) time->tv_sec += 65;
    return status;
}
