// timed SEATS BYTES FRAMES: as timed.rs.
#define _POSIX_C_SOURCE 200809L
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
#include "skidline.h"
static int n, bytes, frames;
static double us(int clock) { struct timespec t; clock_gettime(clock, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }
static void ok(SkidlineCode code) { if (code) puts(skidline_last_error()), exit(1); }
static void start(void *u, void *s) {}
static void step(void *u, void *s, int32_t frame, const SkidlineInput *in) {
    uint64_t sum = 0;
    for (int i = 0; i < n; i++) sum += in[i].bits;
    *(int32_t *)s = frame, ((uint8_t *)s)[4 + frame * 4099 % (bytes - 4)] ^= sum | 16;
}
static bool ranking(void *u, const void *s, uint8_t *seats) { for (int i = 0; i < n; i++) seats[i] = i; return *(const int32_t *)s >= frames; }
static uint64_t input(void *u, int32_t frame, uint8_t seat) { return frame & 1; }
int main(int argc, char **argv) {
    n = atoi(argv[1]), bytes = atoi(argv[2]), frames = atoi(argv[3]);
    SkidlineGame game = {.state_size = bytes, .seats = n, .start = start, .step = step, .ranking = ranking, .buttons = 1};
    double began = us(3);
    ok(skidline_check_determinism(&game, 120, input));
    double checked = (us(3) - began) / 120;
    char key[12][16], data[12][16];
    SkidlinePublicKey public; SkidlineLife life; SkidlinePeer peers[12];
    FILE *f = fopen("roster.json", "w");
    fprintf(f, "{\"race\":\"timed\",\"keys\":[");
    for (int i = 0; i < n; i++) sprintf(key[i], "%d.key", i), sprintf(data[i], "%d", i), ok(skidline_create_key(key[i], &public)), fprintf(f, "%s\"%s\"", i ? "," : "", public.hex);
    fprintf(f, "],\"first_lives\":[");
    for (int i = 0; i < n; i++) ok(skidline_draw_life(&life)), fprintf(f, "%s\"%s\"", i ? "," : "", life.hex);
    fprintf(f, "],\"addresses\":[");
    for (int i = 0; i < n; i++) fprintf(f, "%s\"127.0.0.1:%d\"", i ? "," : "", 18800 + i);
    fprintf(f, "]}"), fclose(f);
    began = us(3);
    for (int i = 0; i < n; i++) ok(skidline_peer_join(&game, &(SkidlineOptions){.key_path = key[i], .roster_path = "roster.json", .data_path = data[i]}, &peers[i]));
    double joined = (us(3) - began) / n, thread = us(3), process = us(2), clock = us(1), took = 0;
    void *was = malloc(bytes), *is = malloc(bytes);
    for (int turn = 1, done = 0; done < n; turn++) {
        SkidlineRefresh r[12];
        for (int i = done = 0; i < n; i++) ok(skidline_peer_refresh(peers[i], (turn + 3 * i) / 10 % 2, was, is, bytes, &r[i])), done += r[i].done;
        if (!took && r[0].frame >= frames) thread = us(3) - thread, process = us(2) - process, took = us(1) - clock;
        double left = clock + turn * 1e6 / 60 - us(1);
        if (left > 0) nanosleep(&(struct timespec){.tv_nsec = left * 1e3}, NULL);
    }
    SkidlineStatement statement;
    began = us(3), ok(skidline_verify("0/result.json", "roster.json", &statement));
    printf("%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\n", checked, joined, thread / n / frames, process / n / frames, us(3) - began, took / 1e6);
}
