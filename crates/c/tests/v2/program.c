// A program of the release whose header lies beside this, and whose structs were shorter: program RESULT ROSTER

#include <assert.h>
#include <string.h>

#include "skidline.h"

#define REFUSED(call) assert((call) == SKIDLINE_CODE_OTHER_BUILD && strstr(skidline_last_error(), "compile it again"))

int main(int count, char **words) {
  static uint64_t memory[512], zeros[512];
  void *out = memory;
  SkidlineLife life;
  assert(count == 3);
  assert(skidline_draw_life(&life) == SKIDLINE_CODE_OK && strlen(life.hex) == 16);
  REFUSED(skidline_default_config(out));
  REFUSED(skidline_check_determinism(out, 1, NULL));
  REFUSED(skidline_peer_join(out, out, out));
  REFUSED(skidline_peer_refresh(1, 0, out, out, 1, out));
  REFUSED(skidline_peer_result(1, out));
  REFUSED(skidline_peer_stats(1, out));
  REFUSED(skidline_verify(words[1], words[2], out));
  REFUSED(skidline_verify_abandonment(words[1], words[2], out));
  assert(memcmp(memory, zeros, sizeof memory) == 0);
}
