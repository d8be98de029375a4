// For LD_PRELOAD: a disk that never opens a result.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>

int open64(const char *path, int flags, int mode) {
    while (strstr(path, "result.json")) pause();
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
