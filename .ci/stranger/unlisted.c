// For LD_PRELOAD: a disk that won't list any folder with $UNLISTED in its path.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>

DIR *opendir(const char *path) {
    if (strstr(path, getenv("UNLISTED")) && (errno = EIO)) return NULL;
    return ((DIR *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
}
