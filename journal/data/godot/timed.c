// timed flat|owned BYTES: microseconds of this thread's CPU for each frame of the paced check, of a race alone with a feed, and of its spectator.
#define _POSIX_C_SOURCE 200809L
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include "skidline.h"
enum { FRAMES = 240 };
static size_t bytes; static bool owned; static SkidlineGame game;
static double us(void) { struct timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }
static void ok(SkidlineCode code) { if (code) puts(skidline_last_error()), exit(1); }
static void nap(void) { nanosleep(&(struct timespec){.tv_nsec = 16666667}, NULL); }
static uint8_t *of(const void *s) { return owned ? *(uint8_t **)s : (uint8_t *)s; }
static void start(void *u, void *s) { if (owned) *(void **)s = calloc(bytes, 1); }
static void step(void *u, void *s, int32_t frame, const SkidlineInput *in) { *(int32_t *)of(s) = frame, of(s)[4 + frame * 4099 % (bytes - 4)] ^= in[0].bits | 16; }
static bool ranking(void *u, const void *s, uint8_t *seats) { return seats[0] = 0, *(int32_t *)of(s) >= FRAMES - 1; }
static bool load(void *u, void *s, const uint8_t *from, size_t size) { return *(void **)s = memcpy(malloc(bytes), from, bytes); }
static void copy(void *u, void *to, const void *from) { load(u, to, of(from), bytes); }
static void discard(void *u, void *s) { free(of(s)); }
static size_t save(void *u, const void *s, uint8_t *to, size_t room) { if (bytes <= room) memcpy(to, of(s), bytes); return bytes; }
static uint64_t input(void *u, int32_t frame, uint8_t seat) { return frame & 1; }
static bool make(void *u, const char *rules, SkidlineGame *made) { return *made = game, true; }
int main(int argc, char **argv) {
    owned = argv[1][0] == 'o', bytes = atoi(argv[2]);
    game = (SkidlineGame){.state_size = owned ? sizeof(void *) : bytes, .seats = 1, .start = start, .step = step, .ranking = ranking};
    if (owned) game.copy = copy, game.discard = discard, game.save = save, game.load = load;
    void *was = malloc(bytes), *is = malloc(bytes);
    SkidlineCheck check; SkidlinePublicKey key; SkidlineParty party; SkidlineNews news; SkidlineOverview view; SkidlinePeer peer; SkidlineFeed feed; SkidlineSpectator spectator;
    double checked = -us(), raced = 0, watched = 0;
    ok(skidline_check_start(&game, FRAMES, input, &check));
    for (bool passed = false; !passed;) ok(skidline_check_poll(check, is, game.state_size, &passed));
    ok(skidline_check_free(check)), checked += us();
    ok(skidline_create_key("key", &key)), ok(skidline_party_host(&(SkidlinePartyOptions){.key_path = "key", .listen = "127.0.0.1:0"}, &party)), ok(skidline_party_set_ready(party, true));
    for (; ok(skidline_party_poll(party, &news)), news.kind != SKIDLINE_NEWS_KIND_GO; nap()) {
        if (news.kind == SKIDLINE_NEWS_KIND_LOAD) ok(skidline_party_loaded(party));
        if (ok(skidline_party_overview(party, &view)), view.can_start_with_all) ok(skidline_party_start(party));
    }
    char link[4096]; size_t size;
    ok(skidline_party_race(party, &game, "data", false, &peer)), ok(skidline_feed_open(peer, NULL, "127.0.0.1:0", 0, &feed)), ok(skidline_feed_link(feed, link, sizeof link, &size));
    ok(skidline_spectator_open(&(SkidlineSpectatorOptions){.link = link, .make_game = make}, &spectator));
    SkidlineRefresh refresh = {0};
    for (SkidlineSight sight = {0}; !sight.done; nap()) {
        raced -= us();
        if (!refresh.done) ok(skidline_peer_refresh(peer, 1, was, is, game.state_size, &refresh));
        raced += us(), watched -= us(), ok(skidline_spectator_refresh(spectator, &sight));
        if (sight.has_state) ok(skidline_spectator_states(spectator, was, is, game.state_size));
        watched += us();
    }
    SkidlineStatement result;
    ok(skidline_spectator_result(spectator, &result));
    printf("%.0f\t%.0f\t%.0f\n", checked / FRAMES, raced / FRAMES, watched / FRAMES);
}
