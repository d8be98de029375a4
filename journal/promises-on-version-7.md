# The promises of version 7, in real races

This check is under way. Its scripts are in [`data/promises`](data/promises/run).
