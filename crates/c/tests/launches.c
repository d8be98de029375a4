// Two launches of a game whose player is in a party. Run in an empty folder: launches IP:PORT

#define _POSIX_C_SOURCE 200809L

#include <assert.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "skidline.h"

static void first_launch(const SkidlinePartyOptions *options, int out) {
    SkidlineParty party;
    SkidlineNews news;
    SkidlineCode code;
    char invitation[1024] = {0};
    size_t needed;
    alarm(120);
    assert(skidline_party_host(options, &party) == SKIDLINE_CODE_OK);
    assert(skidline_party_invitation(party, invitation, sizeof invitation, &needed) == SKIDLINE_CODE_OK);
    assert(write(out, invitation, sizeof invitation) == sizeof invitation);
    while ((code = skidline_party_poll(party, &news)) == SKIDLINE_CODE_OK) nanosleep(&(struct timespec){.tv_nsec = 8000000}, NULL);
    assert(code == SKIDLINE_CODE_SEAT_TAKEN && strstr(skidline_last_error(), "later launch"));
    assert(skidline_party_free(party) == SKIDLINE_CODE_OK);
    _exit(0);
}

int main(int count, char **words) {
    SkidlinePublicKey key;
    SkidlineParty party;
    char invitation[1024];
    int ends[2], status;
    assert(count == 2 && pipe(ends) == 0 && skidline_create_key("0.key", &key) == SKIDLINE_CODE_OK);
    SkidlinePartyOptions options = {.key_path = "0.key", .listen = words[1]};
    pid_t first = fork();
    if (first == 0) first_launch(&options, ends[1]);
    close(ends[1]);
    assert(read(ends[0], invitation, sizeof invitation) == sizeof invitation);

    // It is told of the first launch, and not of its port.
    SkidlineCode hosting = skidline_party_host(&options, &party), joining = skidline_party_join(&options, invitation, &party);
    // One that is frozen keeps nobody out, and is told when it wakes.
    assert(kill(first, SIGSTOP) == 0 && waitpid(first, &status, WUNTRACED) == first);
    SkidlineCode passing = skidline_party_join(&options, invitation, &party);
    assert(kill(first, passing == SKIDLINE_CODE_OK ? SIGCONT : SIGKILL) == 0 && waitpid(first, &status, 0) == first);
    assert(hosting == SKIDLINE_CODE_SEAT_TAKEN && joining == SKIDLINE_CODE_SEAT_TAKEN);
    assert(passing == SKIDLINE_CODE_OK && status == 0);
    assert(skidline_party_free(party) == SKIDLINE_CODE_OK);
}
