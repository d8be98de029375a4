// For LD_PRELOAD: a disk that fails whenever it is asked for the note of hiding, be there one or not.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>

static int fails(const char *path) { return path && strstr(path, "/relay-only") && (errno = EIO); }

int open64(const char *path, int flags, int mode) {
    if (fails(path)) return -1;
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}

int statx(int folder, const char *path, int flags, unsigned mask, void *found) {
    if (fails(path)) return -1;
    return ((int (*)(int, const char *, int, unsigned, void *))dlsym(RTLD_NEXT, "statx"))(folder, path, flags, mask, found);
}
