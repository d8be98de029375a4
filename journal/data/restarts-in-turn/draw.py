"""draw.py NETWORK.toml GAP_S DOWN_S COUNT SEED FOLDER: writes scenarios in which all eight restart, in a drawn order."""

import random
import sys
from pathlib import Path

source, gap, down, count, seed, folder = sys.argv[1:]
network = Path(source).read_text().partition("[network]")[2]
rng = random.Random(seed)
Path(folder).mkdir(parents=True, exist_ok=True)
for index in range(int(count)):
    text, first = f'name = "order-{index}"\nseconds = 16\n[network]{network}', rng.uniform(2, 4)
    for turn, seat in enumerate(rng.sample(range(8), 8)):
        text += f'\n[[fault]]\nat_s = {first + turn * float(gap):.3f}\nkind = "kill"\nseats = [{seat}]\nfor_s = {down}\n'
    Path(folder, f"{index}.toml").write_text(text)
