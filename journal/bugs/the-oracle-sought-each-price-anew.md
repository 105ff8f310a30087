# The oracle sought each price anew

- **Found by** the simulator. Seed 530000991 took seven minutes, and 540110030 gave no verdict.
- **Cause.** An amount whose price is an error takes the next good one. The oracle walked through all later updates for each amount, in each wave that changed such a price. A formula that nearly always fails made that cubic.
- **Fix.** While it goes through a bill's amounts, the oracle notes where each walk has ended. It judges exactly what it did. The two seeds now take 28 and 25 s of processor time in a debug build.
- **Seed 540110145 is different:** there the engine is at work. `Price::borrowing_from` and `next_good` walk through the whole run of errors in each wave, and read each step from pages. It passes after 340 s of processor time, and that is not mended.
