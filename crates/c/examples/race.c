// One player in a race of rowing boats: race KEY ROSTER DATA
// Or to find where players went wrong: race --desync DATA...
//
// Each seat's input is how hard it pulls, and the first boat past the line ends the race.
// The even seats row against the odd, and boats within a length of each other have drawn.

#define _POSIX_C_SOURCE 200809L

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "skidline.h"

#ifndef SEATS
#define SEATS 4
#endif

enum { LINE = 400000, STRONGEST = 2000, LENGTH = 10000 };

typedef struct {
    uint32_t distance[SEATS];
} River;

static void start(void *user, void *state) {
    (void)user, (void)state; // All zeros will do.
}

static void step(void *user, void *state, int32_t frame, const SkidlineInput *inputs) {
    (void)user, (void)frame;
    River *river = state;
    for (int seat = 0; seat < SEATS; seat++)
        river->distance[seat] += inputs[seat].bits < STRONGEST ? inputs[seat].bits : STRONGEST;
}

static void standings(void *user, const void *state, uint8_t *seats) {
    (void)user;
    const uint32_t *distance = ((const River *)state)->distance;
    for (uint8_t seat = 0; seat < SEATS; seat++) {
        int place = seat;
        for (; place > 0 && distance[seats[place - 1]] < distance[seat]; place--)
            seats[place] = seats[place - 1];
        seats[place] = seat;
    }
}

static bool ranking(void *user, const void *state, uint8_t *seats) {
    standings(user, state, seats);
    return ((const River *)state)->distance[seats[0]] >= LINE;
}

static size_t details(void *user, const void *state, bool *tied, uint8_t *teams, uint8_t *payload) {
    const uint32_t *distance = ((const River *)state)->distance;
    uint8_t seats[SEATS];
    standings(user, state, seats);
    for (int place = 1; place < SEATS; place++) tied[seats[place]] = distance[seats[place - 1]] - distance[seats[place]] < LENGTH;
    for (int seat = 0; seat < SEATS; seat++) teams[seat] = seat % 2;
    memcpy(payload, state, sizeof(River));
    return sizeof(River);
}

static size_t describe(void *user, const void *state, char *text, size_t size) {
    (void)user;
    size_t length = 0;
    for (int seat = 0; seat < SEATS; seat++) {
        size_t used = length < size ? length : size;
        length += snprintf(text + used, size - used, "distance[%d] = %lu\n", seat, (unsigned long)((const River *)state)->distance[seat]);
    }
    return length;
}

static void settled(void *user, const void *state, int32_t frame, const SkidlineInput *inputs) {
    (void)user, (void)state, (void)inputs;
    if (frame % 60 == 0) printf("frame %d is final\n", frame);
}

static void notice(void *user, const SkidlineEvent *event) {
    (void)user;
    if (event->kind == SKIDLINE_EVENT_KIND_LINK_UP) printf("seat %d is here\n", event->seat);
    if (event->kind == SKIDLINE_EVENT_KIND_DROPPED) printf("seat %d was late for frame %d\n", event->seat, event->frame);
    if (event->kind == SKIDLINE_EVENT_KIND_LOADED) printf("rejoined from frame %d\n", event->frame);
    if (event->kind == SKIDLINE_EVENT_KIND_DIVERGED) printf("diverged by frame %d\n", event->frame);
}

static uint64_t rower(void *user, int32_t frame, uint8_t seat) {
    (void)user;
    return 500 + 100 * seat + frame / 10 % 5 * 100;
}

static void check(SkidlineCode code) {
    if (code == SKIDLINE_CODE_OK) return;
    fprintf(stderr, "%s\n", skidline_last_error());
    exit(1);
}

static void wait_for_the_display(void) {
    nanosleep(&(struct timespec){.tv_nsec = 1000000000 / 60}, NULL);
}

// Says whether the race was abandoned.
static bool race(SkidlinePeer peer) {
    uint8_t seat;
    check(skidline_peer_seat(peer, &seat));
    uint64_t pull = 0;
    double drawn = 0;
    SkidlineRefresh refresh = {0};
    for (; !refresh.done; wait_for_the_display()) {
        River before, now;
        check(skidline_peer_refresh(peer, pull, &before, &now, sizeof now, &refresh));
        drawn = before.distance[seat] + (now.distance[seat] - before.distance[seat]) * refresh.fraction;
        pull = rower(NULL, refresh.frame, seat);
    }
    char unsaved[1024];
    size_t needed;
    check(skidline_peer_unsaved(peer, unsaved, sizeof unsaved, &needed));
    if (refresh.unsaved) fputs(unsaved, stdout);
    SkidlineStats stats;
    check(skidline_peer_stats(peer, &stats));
    printf("rowed %.0f, and sent %llu bytes\n", drawn, (unsigned long long)stats.sent_bytes);
    // This is what a game would send in place of a result. Here it only asks for the size.
    if (refresh.abandoned) check(skidline_peer_abandonment_json(peer, NULL, 0, &needed));
    return refresh.abandoned;
}

static int report_abandonment(const SkidlineOptions *options) {
    char path[4096];
    snprintf(path, sizeof path, "%s/abandonment.json", options->data_path);
    SkidlineAbandoned record;
    check(skidline_verify_abandonment(path, options->roster_path, &record));
    printf("abandoned: seat %d led at frame %d, and lost", record.ranking[0], record.frame);
    for (int seat = 0; seat < SEATS; seat++)
        if (seat != record.seat && !record.in_touch[seat] && record.silent_ms[seat] > 1000) printf(" %d", seat);
    puts("");
    return 0;
}

int main(int argc, char **argv) {
    setvbuf(stdout, NULL, _IOLBF, BUFSIZ);
    SkidlineGame game = {.state_size = sizeof(River), .seats = SEATS, .start = start, .step = step,
                         .ranking = ranking, .standings = standings, .settled = settled, .notice = notice,
                         .details = details, .build = "rowing 1", .describe = describe};
    if (argc > 2 && strcmp(argv[1], "--desync") == 0) {
        char report[8192];
        size_t needed;
        check(skidline_find_desync(&game, (const char *const *)argv + 2, argc - 2, report, sizeof report, &needed));
        return fputs(report, stdout) < 0;
    }
    if (argc != 4) return fputs("usage: race KEY ROSTER DATA, or race --desync DATA...\n", stderr), 2;
    check(skidline_check_determinism(&game, 1000, rower));

    SkidlineOptions options = {.key_path = argv[1], .roster_path = argv[2], .data_path = argv[3]};

    // A matchmaker would collect the lives, and hand out the roster.
    SkidlineLife life;
    check(skidline_draw_life(&life));
    printf("life %s\n", life.hex);
    while (access(options.roster_path, R_OK) != 0) wait_for_the_display();

    SkidlinePeer peer;
    SkidlineStatement result;
    SkidlineCode joined = skidline_peer_join(&game, &options, &peer);
    if (joined != SKIDLINE_CODE_ALREADY_OVER) {
        check(joined);
        if (race(peer)) return check(skidline_peer_free(peer)), report_abandonment(&options);
        check(skidline_peer_result(peer, &result));
        check(skidline_peer_free(peer));
    } else {
        char result_path[4096];
        snprintf(result_path, sizeof result_path, "%s/result.json", options.data_path);
        // A later race in the same folder has moved it aside.
        for (int n = 1; skidline_verify(result_path, options.roster_path, &result) != SKIDLINE_CODE_OK; n++) {
            snprintf(result_path, sizeof result_path, "%s/earlier-%d", options.data_path, n);
            if (access(result_path, F_OK)) check(SKIDLINE_CODE_INVALID);
            snprintf(result_path, sizeof result_path, "%s/earlier-%d/result.json", options.data_path, n);
        }
    }

    printf("verified: frame %d, hash ", result.frame);
    for (size_t at = 0; at < sizeof result.hash; at++) printf("%02x", result.hash[at]);
    printf(", ranking");
    for (int place = 0; place < result.seats; place++) printf(" %d", result.ranking[place]);
    River end;
    memcpy(&end, result.payload, sizeof end);
    for (int seat = 0; seat < SEATS; seat++)
        printf("; place %d team %d rowed %lu", result.places[seat], result.teams[seat], (unsigned long)end.distance[seat]);
    printf("; id ");
    for (size_t at = 0; at < sizeof result.id; at++) printf("%02x", result.id[at]);
    puts("");
    return result.finished ? 0 : 1;
}
