// A state that grows, the paced check, and spectators. Each snake gets a joint in every frame in which it eats.
//
//   snakes check [LAG]        the paced check. With LAG the game asks its "engine" something that it must not
//   snakes race FOLDER        races alone, and prints a link for spectators. Set INTRODUCER to feed them through routers
//   snakes watch LINK

#define _POSIX_C_SOURCE 200809L

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "skidline.h"

typedef struct {
    size_t count;
    uint8_t *joints;
} Snake;

static unsigned goal = 240, alive;
static uint8_t lag, put_at, seen_at;

static void grow(Snake *snake, const uint8_t *joints, size_t count) {
    if (!(snake->joints = realloc(snake->joints, snake->count + count + 1))) abort();
    memcpy(snake->joints + snake->count, joints, count);
    snake->count += count;
}

static void start(void *user, void *state) { (void)user, alive++, grow(state, (const uint8_t *)"", 0); }

static void step(void *user, void *state, int32_t frame, const SkidlineInput *inputs) {
    (void)user;
    uint8_t joint = (uint8_t)(inputs[0].bits + (lag && frame == 30 ? seen_at : 0));
    if (inputs[0].bits) grow(state, &joint, 1);
    put_at = (uint8_t)frame;
}

static bool ranking(void *user, const void *state, uint8_t *seats) {
    (void)user, seats[0] = 0;
    return ((const Snake *)state)->count >= goal;
}

static void copy(void *user, void *to, const void *from) {
    const Snake *snake = from;
    (void)user, alive++, grow(to, snake->joints, snake->count);
}

static void discard(void *user, void *state) { (void)user, alive--, free(((Snake *)state)->joints); }

static size_t save(void *user, const void *state, uint8_t *bytes, size_t room) {
    (void)user;
    const Snake *snake = state;
    if (snake->count <= room) memcpy(bytes, snake->joints, snake->count);
    return snake->count;
}

static bool load(void *user, void *state, const uint8_t *bytes, size_t size) {
    (void)user, alive++, grow(state, bytes, size);
    return true;
}

static const SkidlineGame snakes = {.state_size = sizeof(Snake), .seats = 1, .rules = "snakes 240", .start = start, .step = step,
                                    .ranking = ranking, .copy = copy, .discard = discard, .save = save, .load = load};

static void check(SkidlineCode code) {
    if (code == SKIDLINE_CODE_OK) return;
    fprintf(stderr, "%s\n", skidline_last_error());
    exit(1);
}

static void wait_for_display(void) { nanosleep(&(struct timespec){.tv_nsec = 1000000000 / 60}, NULL); }

static void tell(const SkidlineStatement *result, const Snake *snake) {
    printf("verified: frame %d, hash ", (int)result->frame);
    for (int at = 0; at < 32; at++) printf("%02x", result->hash[at]);
    printf(", %zu joints\n", snake->count);
}

static uint64_t eat(void *user, int32_t frame, uint8_t seat) { return (void)user, (void)seat, frame % 7; }

static void run_check(void) {
    SkidlineCheck paced;
    check(skidline_check_determinism(&snakes, 1000, eat));
    puts("it passes in one call");
    check(skidline_check_start(&snakes, 1000, eat, &paced));
    for (bool passed = false; !passed; seen_at = put_at) // in place of the engine's own frame
        check(skidline_check_poll(paced, NULL, 0, &passed));
    check(skidline_check_free(paced));
    puts("it passes the paced check");
}

static void race(const char *folder) {
    char key_path[4096], link[4096];
    SkidlinePublicKey key;
    snprintf(key_path, sizeof key_path, "%s.key", folder);
    skidline_create_key(key_path, &key); // It fails if the player has one.
    SkidlineParty party;
    SkidlineNews news;
    SkidlineOverview view;
    check(skidline_party_host(&(SkidlinePartyOptions){.key_path = key_path, .listen = "127.0.0.1:0"}, &party));
    check(skidline_party_set_ready(party, true));
    for (; check(skidline_party_poll(party, &news)), news.kind != SKIDLINE_NEWS_KIND_GO; wait_for_display()) {
        if (news.kind == SKIDLINE_NEWS_KIND_LOAD) check(skidline_party_loaded(party));
        if (check(skidline_party_overview(party, &view)), view.can_start_with_all) check(skidline_party_start(party));
    }

    SkidlinePeer peer;
    SkidlineFeed feed;
    size_t size;
    const char *introducer = getenv("INTRODUCER");
    check(skidline_party_race(party, &snakes, folder, false, &peer));
    check(skidline_feed_open(peer, introducer, introducer ? NULL : "127.0.0.1:0", 0, &feed));
    check(skidline_feed_link(feed, link, sizeof link, &size));
    puts(link);

    Snake snake; // Only to look at, and only until the next refresh.
    SkidlineRefresh refresh = {0};
    SkidlineStatement result;
    for (; !refresh.done; wait_for_display()) check(skidline_peer_refresh(peer, 1 + rand() % 9, NULL, &snake, sizeof snake, &refresh));
    check(skidline_peer_result(peer, &result));
    tell(&result, &snake);
    check(skidline_peer_free(peer));
    while (check(skidline_feed_link(feed, NULL, 0, &size)), size > 1) wait_for_display();
    check(skidline_feed_free(feed));
    check(skidline_party_free(party));
}

static bool make_game(void *user, const char *rules, SkidlineGame *game) {
    (void)user, *game = snakes;
    return sscanf(rules, "snakes %u", &goal) == 1;
}

static void watch(const char *link) {
    SkidlineSpectator spectator;
    SkidlineSight sight = {0};
    SkidlineStatement result;
    Snake snake = {0};
    check(skidline_spectator_open(&(SkidlineSpectatorOptions){.link = link, .make_game = make_game}, &spectator));
    for (; !sight.done; wait_for_display()) {
        check(skidline_spectator_refresh(spectator, &sight));
        if (sight.has_state) check(skidline_spectator_states(spectator, NULL, &snake, sizeof snake));
    }
    check(skidline_spectator_result(spectator, &result));
    tell(&result, &snake);
    check(skidline_spectator_free(spectator));
}

int main(int argc, char **argv) {
    setvbuf(stdout, NULL, _IOLBF, BUFSIZ);
    if (argc >= 2 && strcmp(argv[1], "check") == 0) lag = argc > 2, run_check();
    else if (argc == 3 && strcmp(argv[1], "race") == 0) race(argv[2]);
    else if (argc == 3 && strcmp(argv[1], "watch") == 0) watch(argv[2]);
    else return fputs("usage: snakes check [LAG] | race FOLDER | watch LINK\n", stderr), 2;
    return alive ? fprintf(stderr, "%u states were never discarded\n", alive), 1 : 0;
}
