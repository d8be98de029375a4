// A program that was compiled when a race had eight seats, and a statement was shorter: outdated RESULT ROSTER

#include <assert.h>
#include <stdint.h>
#include <string.h>

enum { OTHER_BUILD = 8 };

int skidline_verify(const char *result_path, const char *roster_path, void *out);
int skidline_peer_join(const void *game, const void *options, uint64_t *out);
const char *skidline_last_error(void);

int main(int count, char **words) {
  static uint64_t memory[128], zeros[128];
  assert(count == 3);
  int code = skidline_verify(words[1], words[2], memory);
  assert(memcmp(memory, zeros, sizeof memory) == 0);
  assert(code == OTHER_BUILD && strstr(skidline_last_error(), "compile it again"));
  assert(skidline_peer_join(zeros, zeros, memory) == OTHER_BUILD);
}
