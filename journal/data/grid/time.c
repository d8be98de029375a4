// Times an order through C: time BOTS STATE_BYTES, or with a league, time BOTS STATE_BYTES URL NAME CHOICE. Times are in microseconds.
#define _POSIX_C_SOURCE 200809L
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include "skidline.h"

static int bots;
static double now(void) { struct timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }
static void nap(void) { nanosleep(&(struct timespec){.tv_nsec = 1000000000 / 60}, NULL); }
static void check(SkidlineCode code) { if (code) puts(skidline_last_error()), exit(1); }
#define TIME(name, call) do { double began = now(); check(call); printf(name " %.1f\n", now() - began); } while (0)

static void start(void *user, void *state) {}
static void step(void *user, void *state, int32_t frame, const SkidlineInput *inputs) { *(int32_t *)state = frame; }
static bool ranking(void *user, const void *state, uint8_t *seats) { return seats[0] = 0, *(const int32_t *)state >= 60; }
static size_t order(void *user, const void *state, uint8_t *racers) {
    for (int bot = 0; bot < bots; bot++) racers[bot] = SKIDLINE_BOT(bot);
    return racers[bots] = 0, bots + 1;
}

static int queue(char **argv) {
    SkidlineLeague league;
    SkidlineBulletin news;
    SkidlineCall call;
    SkidlineEntrant seats[SKIDLINE_MAX_SEATS];
    size_t count;
    check(skidline_league_open(&(SkidlineLeagueOptions){.url = argv[3], .data_path = argv[4]}, &league));
    TIME("queue", skidline_league_queue(league, &(SkidlineEntry){.choice = argv[5]}));
    while (check(skidline_league_poll(league, &news)), news.kind != SKIDLINE_BULLETIN_KIND_CALLED) nap();
    TIME("call", skidline_league_call(league, &call) || skidline_league_seats(league, seats, SKIDLINE_MAX_SEATS, &count));
    return 0;
}

int main(int argc, char **argv) {
    if (argc > 3) return queue(argv);
    bots = atoi(argv[1]);
    SkidlineGame game = {.state_size = atoi(argv[2]), .seats = 1, .start = start, .step = step, .ranking = ranking, .order = bots ? order : NULL};
    SkidlinePublicKey key;
    SkidlineParty party;
    SkidlinePeer peer;
    SkidlineNews news;
    skidline_create_key("key", &key);
    check(skidline_party_host(&(SkidlinePartyOptions){.key_path = "key", .name = "A", .listen = "127.0.0.1:0"}, &party));
    check(skidline_party_set_ready(party, true)), check(skidline_party_start(party));
    while (check(skidline_party_poll(party, &news)), news.kind != SKIDLINE_NEWS_KIND_GO)
        news.kind == SKIDLINE_NEWS_KIND_LOAD ? check(skidline_party_loaded(party)) : nap();
    check(skidline_party_race(party, &game, "data", false, &peer));
    double all = 0;
    void *state = malloc(game.state_size);
    for (SkidlineRefresh refresh = {0}; !refresh.done; nap()) {
        double began = now();
        check(skidline_peer_refresh(peer, 0, NULL, state, game.state_size, &refresh));
        all += now() - began;
    }
    printf("race %.1f\n", all);
    SkidlineStatement result;
    SkidlineScore table[SKIDLINE_MAX_RACERS];
    size_t count;
    TIME("result", skidline_peer_result(peer, &result));
    TIME("score", skidline_party_score(party, peer));
    TIME("table", skidline_party_table(party, table, SKIDLINE_MAX_RACERS, &count));
    return result.racers != bots + 1 || count != bots + 1;
}
