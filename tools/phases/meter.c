// For LD_PRELOAD into a player. Before each line of its log that has a phase, it writes what the process has spent so far:
// `meter CPU WAITING_FOR_A_CORE SENDING SYNCING`, in microseconds, summed over its threads.
//
// It also hides every address but PHASES_ADDRESS, since a host's other networks lack the delays.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <ifaddrs.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { MOST_THREADS = 4096 };
static atomic_long sending_ns, syncing_ns;

static long now_ns(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

#define REAL(name) ({ static typeof(name) *_Atomic real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })
#define TIMED(sum, type, name, parameters, arguments) \
    type name parameters {                            \
        long began = now_ns(CLOCK_MONOTONIC);         \
        type result = REAL(name) arguments;           \
        sum += now_ns(CLOCK_MONOTONIC) - began;       \
        return result;                                \
    }

TIMED(sending_ns, ssize_t, send, (int to, const void *bytes, size_t size, int flags), (to, bytes, size, flags))
TIMED(sending_ns, ssize_t, sendmsg, (int to, const struct msghdr *message, int flags), (to, message, flags))
TIMED(sending_ns, int, sendmmsg, (int to, struct mmsghdr *all, unsigned count, int flags), (to, all, count, flags))
TIMED(sending_ns, ssize_t, sendto, (int by, const void *bytes, size_t size, int flags, __CONST_SOCKADDR_ARG to, socklen_t length),
      (by, bytes, size, flags, to, length))
TIMED(syncing_ns, int, fsync, (int file), (file))
TIMED(syncing_ns, int, fdatasync, (int file), (file))

// A thread that has ended counts as it was last seen.
static long waiting_ns(void) {
    static struct { long id, ns; } seen[MOST_THREADS];
    static int count;
    DIR *threads = opendir("/proc/self/task");
    for (struct dirent *it; threads && (it = readdir(threads));) {
        char path[300];
        long id = atol(it->d_name), at = 0;
        sprintf(path, "/proc/self/task/%s/schedstat", it->d_name);
        while (at < count && seen[at].id != id) at++;
        FILE *file = id && at < MOST_THREADS ? fopen(path, "r") : NULL;
        if (!file) continue;
        if (fscanf(file, "%*d %ld", &seen[at].ns) == 1 && at == count) seen[count++].id = id;
        fclose(file);
    }
    if (threads) closedir(threads);
    long sum = 0;
    for (int at = 0; at < count; at++) sum += seen[at].ns;
    return sum;
}

// One thread writes the log.
ssize_t write(int to, const void *bytes, size_t size) {
    if (to == STDERR_FILENO && memmem(bytes, size, "skidline::phases", 16)) {
        long cpu_ns = now_ns(CLOCK_PROCESS_CPUTIME_ID);
        dprintf(to, "meter %ld %ld %ld %ld\n", cpu_ns / 1000, waiting_ns() / 1000, sending_ns / 1000, syncing_ns / 1000);
    }
    return REAL(write)(to, bytes, size);
}

int getifaddrs(struct ifaddrs **all) {
    const char *only = getenv("PHASES_ADDRESS");
    int result = REAL(getifaddrs)(all);
    for (struct ifaddrs *it = only && !result ? *all : NULL; it; it = it->ifa_next) {
        struct sockaddr_in *address = (void *)it->ifa_addr;
        if (address && (address->sin_family != AF_INET || address->sin_addr.s_addr != inet_addr(only))) it->ifa_addr = NULL;
    }
    return result;
}
