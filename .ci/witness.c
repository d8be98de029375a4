// Preloaded into a test's processes. Whatever one writes to its standard error, wherever that leads, is also kept in
// $WITNESS/PID.log, and so is a signal by which it ends itself. A bot's error output is otherwise thrown away.
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static char path[4096];
static struct sigaction usual[NSIG];

static void keep(const void *bytes, size_t length) {
    int before = errno, file = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
    if (file >= 0) {
        syscall(SYS_write, file, bytes, length);
        close(file);
    }
    errno = before;
}

static void die(int number) {
    static const char line[] = "ended by a fatal signal\n";
    keep(line, sizeof line - 1);
    sigaction(number, &usual[number], NULL);
    // A fault comes again by itself, with the address by which Rust knows an overflow of the stack.
    if (number == SIGABRT) raise(number);
}

static void watch(int number) {
    const struct sigaction action = {.sa_handler = die, .sa_flags = SA_ONSTACK};
    sigaction(number, &action, &usual[number]);
}

ssize_t write(int file, const void *bytes, size_t length) {
    // Rust gives its threads a stack for these signals only if it finds them unhandled as it starts.
    static atomic_flag has_started = ATOMIC_FLAG_INIT;
    if (!atomic_flag_test_and_set(&has_started)) watch(SIGSEGV), watch(SIGBUS);
    if (file == STDERR_FILENO) keep(bytes, length);
    return syscall(SYS_write, file, bytes, length);
}

__attribute__((constructor)) static void begin(void) {
    const char *folder = getenv("WITNESS");
    if (!folder) return;
    snprintf(path, sizeof path, "%s/%d.log", folder, getpid());
    watch(SIGABRT), watch(SIGFPE), watch(SIGILL);
}
