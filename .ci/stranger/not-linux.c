// For LD_PRELOAD: a system that keeps a connection however long its bytes go unacknowledged.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

int setsockopt(int fd, int level, int name, const void *value, socklen_t size) {
    if (level == IPPROTO_TCP && name == TCP_USER_TIMEOUT) return 0;
    return ((int (*)(int, int, int, const void *, socklen_t))dlsym(RTLD_NEXT, "setsockopt"))(fd, level, name, value, size);
}
