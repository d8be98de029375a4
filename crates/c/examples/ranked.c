// One player in a league: ranked FOLDER URL RACES [MODE]
//
// It works from behind any router. After a crash, the same command rejoins the race. Set HIDE to keep your address from rivals.

#define _POSIX_C_SOURCE 200809L

#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#include "skidline.h"

#define BUILD "time trial 1"

typedef struct {
    uint32_t frames_left, distance[SKIDLINE_MAX_SEATS];
} River;

// Each race's `user` is its own SkidlineCall, which the library releases when it is done with that race.
static void start(void *call, void *state) { ((River *)state)->frames_left = 60 * ((SkidlineCall *)call)->seconds; }

static void step(void *call, void *state, int32_t frame, const SkidlineInput *inputs) {
    (void)frame;
    River *river = state;
    river->frames_left -= river->frames_left > 0;
    for (int seat = 0; seat < ((SkidlineCall *)call)->seats; seat++) river->distance[seat] += inputs[seat].bits % 16;
}

static void standings(void *call, const void *state, uint8_t *seats) {
    const uint32_t *rowed = ((const River *)state)->distance;
    int count = ((SkidlineCall *)call)->seats;
    for (int seat = 0; seat < count; seat++) {
        int ahead = 0;
        for (int rival = 0; rival < count; rival++) ahead += rowed[rival] + (rival < seat) > rowed[seat];
        seats[ahead] = seat;
    }
}

static bool ranking(void *call, const void *state, uint8_t *seats) {
    standings(call, state, seats);
    return ((const River *)state)->frames_left == 0;
}

static void settled(void *call, const void *state, int32_t frame, const SkidlineInput *inputs) {
    (void)call, (void)state, (void)inputs;
    if (frame % 180 == 0) printf("frame %d is final\n", (int)frame);
}

static void check(SkidlineCode code) {
    if (code != SKIDLINE_CODE_OK) fprintf(stderr, "%s\n", skidline_last_error()), exit(1);
}

// Gives 0 if the crash came after the finish.
static SkidlinePeer begin(SkidlineLeague league) {
    SkidlineCall *call = malloc(sizeof *call);
    SkidlineEntrant seats[SKIDLINE_MAX_SEATS];
    size_t count;
    check(skidline_league_call(league, call));
    check(skidline_league_seats(league, seats, SKIDLINE_MAX_SEATS, &count));
    printf("%s %s race %s in seat %d, in mode %s of season %s\n", seats[call->seat].name, call->is_rejoin ? "rejoins" : "joins", call->race,
           call->seat, call->mode, call->season);
    printf("the seed draws the choice \"%s\", of", seats[call->seed[0] % count].choice);
    for (size_t seat = 0; seat < count; seat++) printf(" \"%s\"", seats[seat].choice);
    puts("");

    SkidlineGame game = {.user = call, .release = free, .build = BUILD, .state_size = sizeof(River), .seats = count,
                         .start = start, .step = step, .ranking = ranking, .standings = standings, .settled = settled};
    SkidlinePeer peer;
    SkidlineCode code = skidline_league_race(league, &game, NULL, &peer);
    if (code == SKIDLINE_CODE_ALREADY_OVER) return free(call), 0;
    return check(code), peer;
}

// One refresh of the display. Says whether the race is done.
static bool row(SkidlinePeer peer) {
    River river;
    SkidlineRefresh refresh;
    check(skidline_peer_refresh(peer, 5 + time(NULL) % 3, NULL, &river, sizeof river, &refresh));
    if (!refresh.done) return false;
    SkidlineSummary it;
    check(skidline_peer_summary(peer, &it));
    printf("%u frames, %u stalled, lag %u ms, %u rejoins, %u desyncs\n", it.frames, it.stalled_frames, it.lag_ms, it.rejoins, it.desyncs);
    return true;
}

int main(int argc, char **argv) {
    if (argc != 4 && argc != 5) return fputs("usage: ranked FOLDER URL RACES [MODE]\n", stderr), 2;
    setvbuf(stdout, NULL, _IOLBF, BUFSIZ);
    SkidlineLeague league;
    SkidlineLeagueOptions options = {.url = argv[2], .data_path = argv[1], .build = BUILD, .trace = true,
                                     .hide_address = getenv("HIDE") != NULL};
    check(skidline_league_open(&options, &league));

    int races = atoi(argv[3]), status = 0;
    for (SkidlinePeer peer = 0;; nanosleep(&(struct timespec){.tv_nsec = 1000000000 / 60}, NULL)) {
        bool is_idle = peer && row(peer);
        if (is_idle) check(skidline_peer_free(peer)), peer = 0, races--;

        SkidlineBulletin news;
        while (check(skidline_league_poll(league, &news)), news.kind != SKIDLINE_BULLETIN_KIND_NONE) {
            puts(news.text);
            if (news.kind == SKIDLINE_BULLETIN_KIND_READY) is_idle = true;
            if (news.kind == SKIDLINE_BULLETIN_KIND_QUEUE_LENGTH && news.waiting == 1) puts("A game could offer bots now.");
            if (news.kind == SKIDLINE_BULLETIN_KIND_CALLED && !(peer = begin(league))) is_idle = true, races--;
            if (news.kind == SKIDLINE_BULLETIN_KIND_CALLED_OFF) check(skidline_peer_abandon(peer)), peer = 0, is_idle = true;
            if (news.kind == SKIDLINE_BULLETIN_KIND_FAILED) status = 1, races = 0, is_idle = true;
            if (news.kind == SKIDLINE_BULLETIN_KIND_CLOSED) return check(skidline_league_free(league)), check(skidline_leavers_wait()), status;
        }
        if (is_idle) check(races > 0 ? skidline_league_queue(league, &(SkidlineEntry){.name = argv[1], .mode = argv[4], .choice = "Thames"}) : skidline_league_close(league));
    }
}
