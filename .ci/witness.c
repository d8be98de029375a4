// Preloaded into a test's processes. Whatever one writes to its standard error, wherever that leads, is also kept in
// $WITNESS/PID.log, and so is a signal by which it ends itself. A bot's error output is otherwise thrown away.
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static char path[4096];

static void keep(const void *bytes, size_t length) {
    int before = errno, file = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
    if (file >= 0) {
        syscall(SYS_write, file, bytes, length);
        close(file);
    }
    errno = before;
}

ssize_t write(int file, const void *bytes, size_t length) {
    if (file == STDERR_FILENO) keep(bytes, length);
    return syscall(SYS_write, file, bytes, length);
}

static void die(int number) {
    static const char line[] = "ended by a fatal signal\n";
    keep(line, sizeof line - 1);
    signal(number, SIG_DFL);
    raise(number);
}

__attribute__((constructor)) static void begin(void) {
    const char *folder = getenv("WITNESS");
    if (!folder) return;
    snprintf(path, sizeof path, "%s/%d.log", folder, getpid());
    const int fatal[] = {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV};
    for (size_t at = 0; at < sizeof fatal / sizeof *fatal; at++) signal(fatal[at], die);
}
