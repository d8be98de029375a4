// One player in a cup of four sprints: cup FOLDER PLAYERS to host, or cup FOLDER PLAYERS INVITATION
//
// From behind routers, set INTRODUCER to the address of a `skidline serve`, and HIDE to keep your own from the others.
// Each player has a guest, who rows with the next four bits of the input, and a bot sets the pace.
// The seed decides how long each sprint is. There is no input delay, so each splash is predicted and corrections are smoothed.

#define _POSIX_C_SOURCE 200809L

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "skidline.h"

typedef struct {
    uint32_t line, splashes, distance[SKIDLINE_MAX_SEATS], guests[SKIDLINE_MAX_SEATS], pacer;
} River;

static SkidlineStart sprint;

static void start(void *user, void *state) {
    (void)user;
    ((River *)state)->line = 300 + sprint.seed[0];
}

static void step(void *user, void *state, int32_t frame, const SkidlineInput *inputs) {
    (void)user, (void)frame;
    River *river = state;
    river->splashes = 0;
    river->pacer += 5;
    for (int seat = 0; seat < sprint.seats; seat++) {
        river->distance[seat] += inputs[seat].bits % 16;
        river->guests[seat] += inputs[seat].bits / 16 % 16;
        river->splashes |= (uint32_t)(inputs[seat].bits % 16 == 9) << seat;
    }
}

static size_t effects(void *user, const void *state, uint64_t *ids, size_t room) {
    (void)user;
    size_t count = 0;
    for (int seat = 0; seat < sprint.seats; seat++)
        if (((const River *)state)->splashes >> seat & 1 && count++ < room) ids[count - 1] = seat;
    return count;
}

static void standings(void *user, const void *state, uint8_t *seats) {
    (void)user;
    const River *river = state;
    for (uint8_t seat = 0; seat < sprint.seats; seat++) {
        int place = seat;
        for (; place > 0 && river->distance[seats[place - 1]] < river->distance[seat]; place--) seats[place] = seats[place - 1];
        seats[place] = seat;
    }
}

static bool ranking(void *user, const void *state, uint8_t *seats) {
    const River *river = state;
    standings(user, state, seats);
    return river->distance[seats[0]] >= river->line;
}

static uint32_t rowed(const River *river, uint8_t racer) {
    if (racer == SKIDLINE_BOT(0)) return river->pacer;
    return racer < sprint.seats ? river->distance[racer] : river->guests[racer - SKIDLINE_GUEST(0, 1)];
}

// The sort is stable, as that of the standings is, so the seats come in the same order.
static size_t order(void *user, const void *state, uint8_t *racers) {
    (void)user;
    int count = 2 * sprint.seats + 1;
    for (int boat = 0; boat < count; boat++) {
        uint8_t racer = boat < sprint.seats ? boat : boat < count - 1 ? SKIDLINE_GUEST(boat - sprint.seats, 1) : SKIDLINE_BOT(0);
        int place = boat;
        for (; place > 0 && rowed(state, racers[place - 1]) < rowed(state, racer); place--) racers[place] = racers[place - 1];
        racers[place] = racer;
    }
    return count;
}

static void check(SkidlineCode code) {
    if (code == SKIDLINE_CODE_OK) return;
    fprintf(stderr, "%s\n", skidline_last_error());
    exit(1);
}

// Take as long as you need: the party waits.
static void load(SkidlineParty party) {
    SkidlinePerson seats[SKIDLINE_MAX_SEATS];
    size_t count;
    check(skidline_party_last_start(party, &sprint));
    check(skidline_party_seats(party, seats, SKIDLINE_MAX_SEATS, &count));
    printf("race %u on the %.*s, seed %d:", (unsigned)sprint.number, sprint.settings_size, (char *)sprint.settings, sprint.seed[0]);
    for (size_t seat = 0; seat < count; seat++) printf(" %s in a %.*s", seats[seat].name, seats[seat].choice_size, (char *)seats[seat].choice);
    puts("");
    check(skidline_party_loaded(party));
}

static void hear(SkidlineParty party, const char *folder, SkidlinePeer *peer) {
    SkidlineNews news;
    while (check(skidline_party_poll(party, &news)), news.kind != SKIDLINE_NEWS_KIND_NONE) {
        if (news.kind == SKIDLINE_NEWS_KIND_MESSAGE) printf("%d says %.*s\n", news.place, news.size, (char *)news.bytes);
        if (news.kind == SKIDLINE_NEWS_KIND_CALLED_OFF) check(skidline_party_set_ready(party, true));
        if (news.kind == SKIDLINE_NEWS_KIND_LOAD) load(party);
        if (news.kind == SKIDLINE_NEWS_KIND_GO) {
            SkidlineGame game = {.state_size = sizeof(River), .seats = sprint.seats, .start = start, .step = step,
                                 .ranking = ranking, .standings = standings, .effects = effects, .order = order};
            check(skidline_party_race(party, &game, folder, false, peer));
            check(skidline_party_send(party, SKIDLINE_NO_PLACE, (const uint8_t *)"good luck", 9));
        }
    }
}

static int splashes[3], corrections;

// One refresh of the display. Says whether the race is done.
static bool row(SkidlineParty party, SkidlinePeer peer) {
    static SkidlinePeer scored;
    static double offsets[SKIDLINE_MAX_SEATS]; // Each boat is drawn so far from where it is.
    static unsigned stroke;
    River now, was, is;
    SkidlineRefresh refresh;
    unsigned guest = 3 + sprint.seat % 4;
    check(skidline_peer_refresh(peer, stroke++ % 10 + sprint.seat % 3 + 16 * guest, NULL, &now, sizeof now, &refresh));
    // A player who was removed has no result. It gets that from the others, and has a seat in the next race.
    bool has_result = refresh.status == SKIDLINE_STATUS_FINISHED || refresh.status == SKIDLINE_STATUS_VOID;
    if (has_result && scored != peer) check(skidline_party_score(party, scored = peer));

    SkidlineEffect news[1024];
    size_t count;
    check(skidline_peer_effects(peer, news, 1024, &count));
    for (size_t at = 0; at < count && at < 1024; at++) splashes[news[at].stage]++;

    int32_t frame;
    check(skidline_peer_correction(peer, &was, &is, sizeof is, &frame));
    corrections += frame != SKIDLINE_NO_FRAME && memcmp(&was, &is, sizeof is) != 0;
    for (int seat = 0; seat < sprint.seats; seat++)
        offsets[seat] = 0.9 * (offsets[seat] + (frame == SKIDLINE_NO_FRAME ? 0 : (double)was.distance[seat] - is.distance[seat]));
    return refresh.done;
}

static void show_order(SkidlinePeer peer) {
    SkidlineStatement result;
    if (skidline_peer_result(peer, &result) != SKIDLINE_CODE_OK) return;
    printf("order:");
    for (int at = 0; at < result.racers; at++) printf(" %d. %d", result.order_places[at], result.order[at]);
    puts("");
}

int main(int argc, char **argv) {
    if (argc != 3 && argc != 4) return fputs("usage: cup FOLDER PLAYERS [INVITATION]\n", stderr), 2;
    setvbuf(stdout, NULL, _IOLBF, BUFSIZ);
    char key_path[4096], invitation[4096];
    size_t count;
    SkidlinePublicKey key;
    snprintf(key_path, sizeof key_path, "%s.key", argv[1]);
    skidline_create_key(key_path, &key); // It fails if the player has one.

    SkidlineConfig config;
    check(skidline_responsive_config(&config));
    SkidlinePartyOptions options = {.key_path = key_path, .name = argv[1], .listen = "127.0.0.1:0", .config = &config, .trace = true,
                                    .introducer = getenv("INTRODUCER"), .hide_address = getenv("HIDE") != NULL};
    SkidlineParty party;
    if (argc == 4) {
        check(skidline_party_join(&options, argv[3], &party));
    } else {
        check(skidline_party_host(&options, &party));
        check(skidline_party_set_settings(party, (const uint8_t *)"Thames", 6));
        check(skidline_party_invitation(party, invitation, sizeof invitation, &count));
        puts(invitation);
    }
    check(skidline_party_choose(party, (const uint8_t *)"scull", 5));
    check(skidline_party_set_ready(party, true));

    for (SkidlinePeer peer = 0;; nanosleep(&(struct timespec){.tv_nsec = 1000000000 / 60}, NULL)) {
        SkidlineOverview view;
        hear(party, argv[1], &peer);
        check(skidline_party_overview(party, &view));
        if (view.can_start_with_all && view.members == atoi(argv[2])) check(skidline_party_start(party));
        if (!peer && view.is_cup_over) break;
        if (!peer || !row(party, peer)) continue;
        show_order(peer);
        check(skidline_peer_proof_json(peer, NULL, 0, &count));
        if (count > 1) puts("somebody cheated");
        check(skidline_peer_free(peer));
        peer = 0;
        check(skidline_party_set_ready(party, view.cup_raced < view.cup_races));
    }

    SkidlineScore scores[SKIDLINE_MAX_SEATS];
    check(skidline_party_cup(party, scores, SKIDLINE_MAX_SEATS, &count));
    for (size_t at = 0; at < count && at < SKIDLINE_MAX_SEATS; at++)
        printf("cup: %s has %u, and came %d in the last\n", scores[at].key.hex, (unsigned)scores[at].points, scores[at].places[3]);
    SkidlineScore table[SKIDLINE_MAX_RACERS];
    check(skidline_party_table(party, table, SKIDLINE_MAX_RACERS, &count));
    for (size_t at = 0; at < count && at < SKIDLINE_MAX_RACERS; at++)
        printf("table: %s%s has %u\n", table[at].bot != SKIDLINE_NO_PLACE ? "the bot" : table[at].guest ? "the guest of " : "",
               table[at].key.hex, (unsigned)table[at].points);
    printf("predicted %d confirmed %d cancelled %d corrections %d\n", splashes[0], splashes[1], splashes[2], corrections);
    check(skidline_party_free(party));
}
