// Callbacks that break their contract get an error, and hang nothing. Run in an empty folder.

#define _POSIX_C_SOURCE 200809L

#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "skidline.h"

#define EXPECT(code, call) expect(SKIDLINE_CODE_##code == (call), #call)

static void expect(bool holds, const char *what) {
    if (holds) return;
    fprintf(stderr, "unexpected: %s (last error: %s)\n", what, skidline_last_error());
    exit(1);
}

static void start(void *user, void *state) { (void)user, (void)state; }

static void step(void *user, void *state, int32_t frame, const SkidlineInput *inputs) {
    (void)user, (void)inputs;
    *(uint8_t *)state = frame;
}

static bool ranking(void *user, const void *state, uint8_t *seats) {
    (void)user;
    seats[0] = 0, seats[1] = 1;
    return *(const uint8_t *)state >= 10;
}

// The winner has drawn with the seat before it, and there is none.
static size_t details(void *user, const void *state, bool *tied, uint8_t *teams, uint8_t *payload) {
    (void)user, (void)state, (void)teams, (void)payload;
    tied[0] = true;
    return 0;
}

static const SkidlineGame GAME = {
    .state_size = 1, .seats = 2, .start = start, .step = step, .ranking = ranking, .details = details};
static SkidlinePublicKey keys[2];

static void write_roster(const char *race, char **addresses) {
    SkidlineLife lives[2];
    for (int seat = 0; seat < 2; seat++) EXPECT(OK, skidline_draw_life(&lives[seat]));
    FILE *file = fopen("roster.json", "w");
    fprintf(file, "{\"race\": \"%s\", \"keys\": [\"%s\", \"%s\"], ", race, keys[0].hex, keys[1].hex);
    fprintf(file, "\"first_lives\": [\"%s\", \"%s\"], ", lives[0].hex, lives[1].hex);
    fprintf(file, "\"addresses\": [\"%s\", \"%s\"]}", addresses[0], addresses[1]);
    fclose(file);
}

// The peer's handle goes to the library's thread through one pipe, and word that it has tried through the other.
static int handles[2], answers[2];

static void send(void *user, uint8_t seat, const uint8_t *bytes, size_t size) {
    (void)user, (void)seat, (void)bytes, (void)size;
}

// As a game would whose connection has closed.
static size_t free_own_peer(void *has_tried, uint8_t *bytes) {
    (void)bytes;
    SkidlinePeer peer;
    if (*(bool *)has_tried) return 0;
    *(bool *)has_tried = true;
    expect(read(handles[0], &peer, sizeof peer) == sizeof peer, "a handle");
    EXPECT(BUSY, skidline_peer_leave(peer));
    EXPECT(BUSY, skidline_peer_free(peer));
    EXPECT(BUSY, skidline_peer_abandon(peer));
    expect(write(answers[1], "", 1) == 1, "an answer");
    return 0;
}

static void free_from_the_transport(void) {
    bool has_tried = false;
    SkidlineTransport transport = {.user = &has_tried, .send = send, .receive = free_own_peer};
    SkidlineOptions options = {
        .key_path = "0.key", .roster_path = "roster.json", .data_path = "0", .transport = &transport};
    SkidlinePeer peer;
    char answer;
    expect(pipe(handles) == 0 && pipe(answers) == 0, "pipes");
    EXPECT(OK, skidline_peer_join(&GAME, &options, &peer));
    expect(write(handles[1], &peer, sizeof peer) == sizeof peer && read(answers[0], &answer, 1) == 1, "a try");
    EXPECT(OK, skidline_peer_abandon(peer));
}

static void impossible_details(void) {
    SkidlineOptions options[] = {{.key_path = "0.key", .roster_path = "roster.json", .data_path = "0"},
                                 {.key_path = "1.key", .roster_path = "roster.json", .data_path = "1"}};
    SkidlinePeer peers[2];
    for (int seat = 0; seat < 2; seat++) EXPECT(OK, skidline_peer_join(&GAME, &options[seat], &peers[seat]));
    SkidlineCode code = SKIDLINE_CODE_OK;
    for (int turn = 0; code == SKIDLINE_CODE_OK; turn++) {
        uint8_t state;
        SkidlineRefresh refreshed;
        code = skidline_peer_refresh(peers[turn % 2], 0, NULL, &state, 1, &refreshed);
        nanosleep(&(struct timespec){.tv_nsec = 4000000}, NULL);
    }
    EXPECT(BROKEN, code);
    for (int seat = 0; seat < 2; seat++) EXPECT(OK, skidline_peer_abandon(peers[seat]));
}

static void release(void *times) {
    EXPECT(BUSY, skidline_leavers_wait());
    ++*(int *)times;
}

// Its rival is on this thread, so a free that waited for that would leave it no result.
static void a_game_with_release_is_freed_at_once_and_still_votes(void) {
    int released[2] = {0, 0};
    SkidlinePeer peers[2];
    for (int seat = 0; seat < 2; seat++) {
        SkidlineGame game = GAME;
        game.details = NULL, game.user = &released[seat], game.release = release;
        SkidlineOptions options = {.key_path = seat ? "1.key" : "0.key", .roster_path = "roster.json", .data_path = seat ? "1" : "0"};
        EXPECT(OK, skidline_peer_join(&game, &options, &peers[seat]));
    }
    size_t staying;
    EXPECT(OK, skidline_peer_free(peers[0]));
    EXPECT(OK, skidline_leavers(&staying));
    expect(staying == 1, "it stays");
    SkidlineRefresh refreshed = {.done = false};
    for (uint8_t state; !refreshed.done; nanosleep(&(struct timespec){.tv_nsec = 8000000}, NULL))
        EXPECT(OK, skidline_peer_refresh(peers[1], 0, NULL, &state, 1, &refreshed));
    expect(refreshed.status == SKIDLINE_STATUS_FINISHED, "a result");
    EXPECT(OK, skidline_leavers_wait());
    expect(released[0] == 1 && released[1] == 0, "only the leaver is released");
    EXPECT(OK, skidline_peer_abandon(peers[1]));
    expect(released[1] == 1, "so is one that is abandoned");
}

static void wait_for_leavers(void *has_waited, void *state, int32_t frame, const SkidlineInput *inputs) {
    step(NULL, state, frame, inputs);
    EXPECT(OK, skidline_leavers_wait());
    *(bool *)has_waited = true;
}

static bool later_ranking(void *user, const void *state, uint8_t *seats) {
    return ranking(user, state, seats) && *(const uint8_t *)state >= 120;
}

static void *free_peer(void *peer) {
    EXPECT(OK, skidline_peer_free(*(SkidlinePeer *)peer));
    return NULL;
}

static void a_game_whose_free_blocks_does_not_wait_for_itself(void) {
    bool has_waited = false;
    SkidlinePeer peers[2];
    for (int seat = 0; seat < 2; seat++) {
        SkidlineGame game = GAME;
        game.details = NULL, game.ranking = later_ranking;
        if (seat == 0) game.user = &has_waited, game.step = wait_for_leavers;
        SkidlineOptions options = {.key_path = seat ? "1.key" : "0.key", .roster_path = "roster.json", .data_path = seat ? "1" : "0"};
        EXPECT(OK, skidline_peer_join(&game, &options, &peers[seat]));
    }
    SkidlineRefresh refreshed = {.done = false};
    for (uint8_t state; !has_waited; nanosleep(&(struct timespec){.tv_nsec = 8000000}, NULL))
        for (int seat = 0; seat < 2; seat++) EXPECT(OK, skidline_peer_refresh(peers[seat], 0, NULL, &state, 1, &refreshed));
    has_waited = false;
    pthread_t thread;
    expect(pthread_create(&thread, NULL, free_peer, &peers[0]) == 0, "a thread");
    for (uint8_t state; !refreshed.done; nanosleep(&(struct timespec){.tv_nsec = 8000000}, NULL))
        EXPECT(OK, skidline_peer_refresh(peers[1], 0, NULL, &state, 1, &refreshed));
    expect(pthread_join(thread, NULL) == 0 && has_waited, "its physics ran as it left");
    EXPECT(OK, skidline_peer_abandon(peers[1]));
}

// Or a supervisor could run the race once for each child.
static void a_forked_child_has_no_first_life(void) {
    int status;
    if (fork() != 0) {
        expect(wait(&status) > 0 && status == 0, "the child is content");
        return;
    }
    SkidlineOptions options[] = {{.key_path = "0.key", .roster_path = "roster.json", .data_path = "0"},
                                 {.key_path = "1.key", .roster_path = "roster.json", .data_path = "1"}};
    SkidlinePeer peers[2];
    for (int seat = 0; seat < 2; seat++) EXPECT(OK, skidline_peer_join(&GAME, &options[seat], &peers[seat]));
    for (int turn = 0; turn < 1000; turn++) {
        uint8_t state;
        SkidlineRefresh refreshed;
        EXPECT(OK, skidline_peer_refresh(peers[turn % 2], 0, NULL, &state, 1, &refreshed));
        expect(refreshed.frame == SKIDLINE_NO_FRAME, "no start");
        nanosleep(&(struct timespec){.tv_nsec = 4000000}, NULL);
    }
    _exit(0);
}

int main(int argc, char **argv) {
    expect(argc == 3, "usage: callbacks IP:PORT IP:PORT");
    alarm(120); // turns a hang into a failure
    EXPECT(OK, skidline_create_key("0.key", &keys[0]));
    EXPECT(OK, skidline_create_key("1.key", &keys[1]));
    write_roster("forked", argv + 1);
    a_forked_child_has_no_first_life();
    write_roster("freed", argv + 1);
    free_from_the_transport();
    write_roster("drawn", argv + 1);
    impossible_details();
    write_roster("left", argv + 1);
    a_game_with_release_is_freed_at_once_and_still_votes();
    write_roster("blocked", argv + 1);
    a_game_whose_free_blocks_does_not_wait_for_itself();
    return 0;
}
