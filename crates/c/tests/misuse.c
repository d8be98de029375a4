// Every wrong call gets an error, and none crashes. Run in an empty folder.

#define _POSIX_C_SOURCE 200809L

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "skidline.h"

#define EXPECT(code, call) expect(SKIDLINE_CODE_##code == (call), #call)
#define SAYS(words) expect(strstr(skidline_last_error(), words) != NULL, words)

static void expect(bool holds, const char *what) {
    if (holds) return;
    fprintf(stderr, "unexpected: %s (last error: %s)\n", what, skidline_last_error());
    exit(1);
}

static SkidlinePeer peer;
static int meddled;
static uint8_t outside;

static void start(void *user, void *state) {
    (void)user;
    expect((uintptr_t)state % 16 == 0 && *(uint8_t *)state == 0, "an aligned, zeroed state");
}

static void step(void *user, void *state, int32_t frame, const SkidlineInput *inputs) {
    (void)inputs;
    *(uint8_t *)state = frame + (user && frame >= 3 ? outside++ % 2 : 0);
}

// After ten frames, seat 0 comes both first and second.
static bool ranking(void *user, const void *state, uint8_t *seats) {
    (void)user;
    seats[0] = seats[1] = 0;
    return *(const uint8_t *)state >= 10;
}

static SkidlineRefresh refreshed;

static SkidlineCode refresh(SkidlinePeer handle) {
    uint8_t state;
    return skidline_peer_refresh(handle, 0, NULL, &state, 1, &refreshed);
}

static void meddle(void *user, const SkidlineEvent *event) {
    (void)user, (void)event;
    EXPECT(BUSY, refresh(peer));
    EXPECT(BUSY, skidline_peer_free(peer));
    meddled++;
}

static uint64_t idle(void *user, int32_t frame, uint8_t seat) {
    (void)user, (void)frame, (void)seat;
    return 0;
}

static const SkidlineGame GAME = {.state_size = 1, .seats = 2, .start = start, .step = step, .ranking = ranking};
static const SkidlineOptions OPTIONS = {.key_path = "0.key", .roster_path = "roster.json", .data_path = "0"};

static void write_roster(const char *address) {
    SkidlinePublicKey keys[2];
    EXPECT(BAD_ARGUMENT, skidline_create_key("0.key", NULL));
    EXPECT(BAD_ARGUMENT, skidline_create_key(NULL, &keys[0]));
    EXPECT(BAD_ARGUMENT, skidline_create_key("\xff", &keys[0]));
    EXPECT(OK, skidline_create_key("0.key", &keys[0]));
    EXPECT(IO, skidline_create_key("0.key", &keys[1]));
    EXPECT(OK, skidline_create_key("1.key", &keys[1]));
    const char *names[] = {"roster.json", "second.json", "bare.json"};
    for (int at = 0; at < 3; at++) {
        SkidlineLife lives[2];
        for (int seat = 0; seat < 2; seat++) EXPECT(OK, skidline_draw_life(&lives[seat]));
        FILE *file = fopen(names[at], "w");
        fprintf(file, "{\"race\": \"%s\", \"keys\": [\"%s\", \"%s\"], ", names[at], keys[0].hex, keys[1].hex);
        if (at < 2) fprintf(file, "\"first_lives\": [\"%s\", \"%s\"], ", lives[0].hex, lives[1].hex);
        fprintf(file, "\"addresses\": [\"%s\"], \"can_run_twice\": true}", address);
        fclose(file);
    }
}

#define REFUSED(code, change)                                     \
    do {                                                          \
        SkidlineGame game = GAME;                                 \
        SkidlineOptions options = OPTIONS;                        \
        change;                                                   \
        EXPECT(code, skidline_peer_join(&game, &options, &peer)); \
    } while (0)

static void bad_joins(void) {
    SkidlineConfig config;
    EXPECT(BAD_ARGUMENT, skidline_default_config(NULL));
    EXPECT(BAD_ARGUMENT, skidline_draw_life(NULL));
    EXPECT(OK, skidline_default_config(&config));
    config.input_delay = 200;
    EXPECT(BAD_ARGUMENT, skidline_peer_join(NULL, &OPTIONS, &peer));
    EXPECT(BAD_ARGUMENT, skidline_peer_join(&GAME, NULL, &peer));
    EXPECT(BAD_ARGUMENT, skidline_peer_join(&GAME, &OPTIONS, NULL));
    REFUSED(BAD_ARGUMENT, options.roster_path = "bare.json");
    SAYS("skidline_draw_life");
    REFUSED(BAD_ARGUMENT, game.step = NULL);
    REFUSED(BAD_ARGUMENT, game.state_size = 0);
    REFUSED(BAD_ARGUMENT, game.state_size = SIZE_MAX);
    REFUSED(BAD_ARGUMENT, game.state_size = (64 << 20) + 1);
    SAYS("64 MiB");
    REFUSED(BAD_ARGUMENT, game.seats = 3);
    REFUSED(BAD_ARGUMENT, options.data_path = NULL);
    REFUSED(BAD_ARGUMENT, options.listen = "nowhere");
    REFUSED(BAD_ARGUMENT, options.key_path = "1.key");
    SkidlineTransport empty = {0};
    REFUSED(BAD_ARGUMENT, options.transport = &empty);
    REFUSED(IO, options.roster_path = "missing");
    REFUSED(BAD_ARGUMENT, options.config = &config);
    SAYS("input_delay");
}

static void all_refuse(SkidlineCode code, SkidlinePeer handle) {
    SkidlineStats stats;
    uint8_t byte;
    SkidlineCode codes[] = {refresh(handle), skidline_peer_read_controls(handle, 0), skidline_peer_leave(handle),
                            skidline_peer_stats(handle, &stats), skidline_peer_seat(handle, &byte)};
    for (size_t at = 0; at < sizeof codes / sizeof *codes; at++) expect(codes[at] == code, "a refusal");
}

// Two peers race until the first finds the bad ranking, which panics deep inside its refresh.
static void bad_calls(void) {
    SkidlineGame meddler = GAME;
    meddler.notice = meddle;
    SkidlineOptions options = {.key_path = "1.key", .roster_path = "roster.json", .data_path = "1", .listen = "127.0.0.1:0"};
    SkidlinePeer other;
    EXPECT(OK, skidline_peer_join(&meddler, &OPTIONS, &peer));
    EXPECT(OK, skidline_peer_join(&GAME, &options, &other));
    uint8_t state[2];
    EXPECT(BAD_ARGUMENT, skidline_peer_refresh(peer, 0, NULL, state, 2, &refreshed));
    EXPECT(BAD_ARGUMENT, skidline_peer_refresh(peer, 0, state, NULL, 1, &refreshed));
    EXPECT(BAD_ARGUMENT, skidline_peer_refresh(peer, 0, NULL, state, 1, NULL));
    EXPECT(BAD_ARGUMENT, skidline_peer_stats(peer, NULL));
    EXPECT(BAD_ARGUMENT, skidline_peer_seat(peer, NULL));

    SkidlineCode code;
    while ((code = refresh(peer)) == SKIDLINE_CODE_OK && !refreshed.done) {
        refresh(other);
        nanosleep(&(struct timespec){.tv_nsec = 5000000}, NULL);
    }
    EXPECT(BROKEN, code);
    SAYS("seat 0 is repeated in the game's ranking, which must have every seat once");
    expect(meddled > 0, "calls from a callback");
    all_refuse(SKIDLINE_CODE_BROKEN, peer);
    EXPECT(OK, skidline_peer_free(peer));
    EXPECT(OK, skidline_peer_abandon(other));
    EXPECT(BAD_HANDLE, skidline_peer_free(peer));
    EXPECT(BAD_HANDLE, skidline_peer_abandon(other));
    all_refuse(SKIDLINE_CODE_BAD_HANDLE, peer);
    all_refuse(SKIDLINE_CODE_BAD_HANDLE, 0);
}

static int refused = -1;

static void note_refusal(void *user, const SkidlineEvent *event) {
    (void)user;
    if (event->kind == SKIDLINE_EVENT_KIND_OTHER_SETTINGS) refused = event->seat;
}

static void other_settings(void) {
    SkidlineGame game = GAME;
    game.notice = note_refusal;
    SkidlineConfig config;
    EXPECT(OK, skidline_default_config(&config));
    config.input_delay++;
    SkidlineOptions options = {
        .key_path = "1.key", .roster_path = "second.json", .data_path = "odd", .listen = "127.0.0.1:0", .config = &config};
    SkidlineOptions usual = OPTIONS;
    usual.roster_path = "second.json"; // the first roster's lives are spent
    usual.data_path = "usual";
    SkidlinePeer other;
    EXPECT(OK, skidline_peer_join(&game, &usual, &peer));
    EXPECT(OK, skidline_peer_join(&GAME, &options, &other));
    do {
        refresh(other);
        nanosleep(&(struct timespec){.tv_nsec = 5000000}, NULL);
        EXPECT(OK, refresh(peer));
    } while (!refreshed.done);
    expect(refreshed.status == SKIDLINE_STATUS_NO_QUORUM && refused == 1, "a refusal of seat 1");
    char text[128];
    EXPECT(BAD_ARGUMENT, skidline_peer_reason(peer, NULL, sizeof text));
    EXPECT(BAD_ARGUMENT, skidline_peer_reason(peer, text, 0));
    EXPECT(OK, skidline_peer_reason(peer, text, sizeof text));
    expect(strcmp(text, "the input delay differs from that of seat 1") == 0, text);
    EXPECT(OK, skidline_peer_reason(peer, text, 4));
    expect(strcmp(text, "the") == 0, text);
    SkidlineHoldup holdup;
    EXPECT(OK, skidline_peer_holdup(peer, &holdup));
    expect(holdup.left_ms == -1 && !holdup.missing[1], "no holdup in a race that never began");
    EXPECT(INVALID, skidline_peer_finish_unranked(peer));
    EXPECT(OK, skidline_peer_free(peer));
    EXPECT(OK, skidline_peer_free(other));
}

int main(int argc, char **argv) {
    expect(argc == 2, "usage: misuse IP:PORT");
    expect(*skidline_last_error() == 0, "no error yet");
    write_roster(argv[1]);
    bad_joins();
    bad_calls();
    other_settings();

    SkidlineStatement statement;
    EXPECT(BAD_ARGUMENT, skidline_verify(NULL, "roster.json", &statement));
    EXPECT(IO, skidline_verify("missing", "roster.json", &statement));
    EXPECT(INVALID, skidline_verify("roster.json", "roster.json", &statement));

    SkidlineGame leaky = GAME;
    leaky.user = &leaky;
    EXPECT(BAD_ARGUMENT, skidline_check_determinism(&GAME, 5, NULL));
    EXPECT(OK, skidline_check_determinism(&GAME, 5, idle));
    EXPECT(INVALID, skidline_check_determinism(&leaky, 5, idle));
    SAYS("differs after a rollback");
    return 0;
}
