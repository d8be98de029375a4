// The wrong calls of a check, a feed, a spectator and a state that grows. Run in an empty folder.

#define main snakes_main
#include "../examples/snakes.c"
#undef main

#define EXPECT(code, call, words) expect(SKIDLINE_CODE_##code == (call) && strstr(skidline_last_error(), words), #call)

static void expect(bool holds, const char *what) {
    if (!holds) fprintf(stderr, "unexpected: %s (last error: %s)\n", what, skidline_last_error()), exit(1);
}

static bool refuse(void *user, void *state, const uint8_t *bytes, size_t size) { return (void)user, (void)state, (void)bytes, (void)size, false; }

static bool make_nothing(void *user, const char *rules, SkidlineGame *game) { return (void)user, (void)rules, (void)game, true; }

static bool make_another(void *user, const char *rules, SkidlineGame *game) { return (void)user, (void)rules, (void)game, false; }

static void checks(void) {
    SkidlineCheck paced;
    SkidlineGame game = snakes;
    Snake snake;
    bool passed;
    game.discard = NULL;
    EXPECT(BAD_ARGUMENT, skidline_check_start(&game, 9, eat, &paced), "all of copy, discard, save and load");
    EXPECT(BAD_ARGUMENT, skidline_check_start(&snakes, 9, NULL, &paced), "input is null");
    game = snakes, game.load = refuse;
    check(skidline_check_start(&game, 9, eat, &paced));
    EXPECT(BAD_ARGUMENT, skidline_check_poll(paced, &snake, 1, &passed), "state_size");
    for (int twice = 0; twice < 2; twice++) EXPECT(INVALID, skidline_check_poll(paced, NULL, 0, &passed), "saving and loading");
    EXPECT(BAD_HANDLE, skidline_spectator_free(paced), "no such spectator");
    check(skidline_check_free(paced));
    EXPECT(BAD_HANDLE, skidline_check_poll(paced, NULL, 0, &passed), "no such check");
}

static SkidlinePeer begin(SkidlineParty *party) {
    SkidlinePublicKey key;
    SkidlineNews news;
    SkidlineOverview view;
    SkidlinePeer peer;
    check(skidline_create_key("key", &key));
    check(skidline_party_host(&(SkidlinePartyOptions){.key_path = "key", .listen = "127.0.0.1:0"}, party));
    check(skidline_party_set_ready(*party, true));
    for (; check(skidline_party_poll(*party, &news)), news.kind != SKIDLINE_NEWS_KIND_GO; wait_for_display()) {
        if (news.kind == SKIDLINE_NEWS_KIND_LOAD) check(skidline_party_loaded(*party));
        if (check(skidline_party_overview(*party, &view)), view.can_start_with_all) check(skidline_party_start(*party));
    }
    check(skidline_party_race(*party, &snakes, "data", false, &peer));
    return peer;
}

int main(void) {
    checks();
    SkidlineParty party;
    SkidlinePeer peer = begin(&party);
    SkidlineFeed feed;
    EXPECT(BAD_ARGUMENT, skidline_feed_open(peer, NULL, NULL, 0, &feed), "listen is null");
    EXPECT(BAD_ARGUMENT, skidline_feed_open(peer, "http://127.0.0.1:9", "127.0.0.1:0", 0, &feed), "not both");
    EXPECT(BAD_ARGUMENT, skidline_feed_open(peer, "nonsense", NULL, 0, &feed), "not like https://");
    EXPECT(BAD_ARGUMENT, skidline_feed_open(peer, NULL, "0.0.0.0:0", 0, &feed), "names its address");
    EXPECT(BAD_ARGUMENT, skidline_feed_open(peer, NULL, "127.0.0.1:0", 120001, &feed), "120 s at most");
    check(skidline_feed_open(peer, NULL, "127.0.0.1:0", 0, &feed));
    EXPECT(NOT_NOW, skidline_feed_open(peer, NULL, "127.0.0.1:0", 0, &feed), "has had a feed");

    char link[4096];
    size_t size;
    Snake snake;
    SkidlineStatement result;
    SkidlineSpectator empty, other;
    check(skidline_feed_link(feed, link, sizeof link, &size));
    EXPECT(BAD_ARGUMENT, skidline_spectator_open(&(SkidlineSpectatorOptions){.link = link}, &empty), "make_game is null");
    EXPECT(BAD_ARGUMENT, skidline_spectator_open(&(SkidlineSpectatorOptions){.link = "", .make_game = make_game}, &empty), "not a whole link");
    check(skidline_spectator_open(&(SkidlineSpectatorOptions){.link = link, .make_game = make_nothing}, &empty));
    check(skidline_spectator_open(&(SkidlineSpectatorOptions){.link = link, .make_game = make_another}, &other));
    EXPECT(NOT_NOW, skidline_spectator_states(other, NULL, &snake, sizeof snake), "no state yet");
    EXPECT(INVALID, skidline_spectator_result(other, &result), "no result");
    SkidlineRefresh refresh;
    SkidlineSight sight = {0}, unseen = {0};
    while ((skidline_spectator_refresh(empty, &unseen) == SKIDLINE_CODE_OK && !unseen.done) | !sight.done) {
        check(skidline_peer_refresh(peer, 0, NULL, &snake, sizeof snake, &refresh));
        check(skidline_spectator_refresh(other, &sight));
        wait_for_display();
    }
    expect(sight.status == SKIDLINE_WATCH_STATUS_OTHER_GAME && !sight.has_state, "another game");
    EXPECT(BAD_ARGUMENT, skidline_spectator_refresh(empty, &unseen), "needs start, step and ranking");

    check(skidline_spectator_free(empty));
    check(skidline_spectator_free(other));
    check(skidline_feed_free(feed));
    check(skidline_peer_abandon(peer));
    check(skidline_party_free(party));
    expect(alive == 0, "every state is discarded");
}
