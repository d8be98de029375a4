// hiding FOLDER URL [hide]: takes its seat in a league's race, says whether it may open a feed, and waits to be killed.

#define main ranked_main
#include "../examples/ranked.c"
#undef main

int main(int argc, char **argv) {
    setvbuf(stdout, NULL, _IOLBF, BUFSIZ);
    SkidlineLeague league;
    check(skidline_league_open(&(SkidlineLeagueOptions){.url = argv[2], .data_path = argv[1], .build = BUILD, .hide_address = argc > 3}, &league));
    for (SkidlineBulletin news; check(skidline_league_poll(league, &news)), news.kind != SKIDLINE_BULLETIN_KIND_CALLED;) {
        if (news.kind == SKIDLINE_BULLETIN_KIND_READY) check(skidline_league_queue(league, &(SkidlineEntry){.name = argv[1]}));
        if (news.kind == SKIDLINE_BULLETIN_KIND_FAILED) return fprintf(stderr, "%s\n", news.text), 1;
        nanosleep(&(struct timespec){.tv_nsec = 1000000000 / 60}, NULL);
    }
    SkidlineFeed feed;
    SkidlineCode code = skidline_feed_open(begin(league), NULL, "127.0.0.1:0", 0, &feed);
    printf("feed: %s\n", code == SKIDLINE_CODE_OK ? "open" : skidline_last_error());
    return getchar(), 0;
}
