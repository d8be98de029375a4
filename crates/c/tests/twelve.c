// The example, with as many seats as a race can have.
#define SEATS SKIDLINE_MAX_SEATS
#include "../examples/race.c"
