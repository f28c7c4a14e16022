from harness import *

def check_concurrent_keys():
    """Two concurrent keyed messages of a channel get unknown fates and are refused with paused. The caller repeats one key.

    CONTROL=1 repeats neither key. Channels x1 and x2 repeat key 1 and key 2."""
    init_network("finality_delay_ms: 2000")
    go, ts = Driver("go"), Driver("ts")
    for driver in (go, ts): driver.send_request("warmup", 1, expected="saved")
    run_hopgate("ledger pause a")
    for number in (1, 2): go.send_request(f"go{number}", method="send_concurrent_keys", count=2, timeout_ms=800, expected="unknown")
    time.sleep(4)
    run_hopgate("chaos pause --ledger a")
    for number in (1, 2): ts.send_request(f"ts{number}", method="send_concurrent_keys", count=2, expected="unknown")
    run_hopgate("chaos kill --ledger a"); run_hopgate("up a"); time.sleep(4)
    cases = [(driver, f"{driver.language}{number}", number) for driver in (go, ts) for number in (1, 2)]
    if is_control: cases = cases[:2] + [case for case in cases[2:] if "may lack" not in ts.send_request(case[1], 3)[0]]
    else: cases = [(driver, channel, number) for driver, channel, number in cases
                   if "may lack" not in driver.send_request(channel, number, key=f"{channel} {number}")[0]]
    run_hopgate("ledger resume a")
    for driver, channel, number in cases:
        if not is_control: driver.send_request(channel, number, key=f"{channel} {number} again")
        driver.send_request(channel, 3)
    executed = read_inbox()
    skipping_channels = [channel for _, channel, _ in cases if "3" in executed[channel] and len(executed[channel]) < 3]
    return skipping_channels and f"{skipping_channels} executed 3 past a missing message of unknown fate, and no call reported a gap"

run_scenario(check_concurrent_keys)
