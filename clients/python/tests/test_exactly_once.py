"""A writer loses no batch and counts none twice, under threads, Ctrl-C, repeats and changes of the graph."""

import itertools
import math
import multiprocessing
import random
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pytest
from conftest import PATIENCE_S
from test_tls import keys, once_denial_is

import wavefront
from wavefront import AlreadySaved, Client, Denied, Invalid, Receipt, Rejected, Unsettled, Update, _notes
from wavefront._sending import Sending, send
from wavefront._transport import Failure

OWN_FILES = ("_writer.py", "_numbers.py", "_leads.py", "_doubts.py", "_notes.py", "_trust.py", "_sending.py")


def total(client):
    return client.read("total").get("total", int)


def edit(cluster, *arguments):
    subprocess.run([cluster.program, "edit", *arguments, "--dir", "."], cwd=cluster.folder, check=True)


@contextmanager
def losing_answers(client, is_lost):
    """Each write gets to the node, and `is_lost` decides about its answer."""
    transport = client._cluster.transport
    call = transport.call

    def unlucky(node, request, patience_s):
        try:
            return call(node, request, patience_s)
        finally:
            if request.target == "/v1/write" and is_lost():
                raise Failure("the answer is lost")

    transport.call = unlucky
    try:
        yield
    finally:
        del transport.call


def outcome(work, *arguments, **options):
    try:
        return work(*arguments, **options)
    except wavefront.Error as error:
        return type(error)


def test_each_thread_learns_of_its_own_batch(client):
    writer, threads = client.writer(), [ThreadPoolExecutor(1) for _ in range(3)]
    with losing_answers(client, lambda: True):
        for thread, batch in zip(threads, [{"in/a": 1}, {"in/c": 10}, {"in/a": 100}], strict=True):
            assert thread.submit(outcome, writer.write, batch, timeout=0).result() is Unsettled
    last, refused, first = (thread.submit(outcome, writer.settle).result() for thread in reversed(threads))
    assert total(client) == 101
    assert refused is Invalid
    assert [client.read("total", wave=receipt.wave).values["total"] for receipt in (first, last)] == [1, 101]
    assert [thread.submit(writer.settle).result() for thread in threads] == [None] * 3


def test_a_batch_may_be_settled_in_another_thread(client):
    writer, threads, receipts = client.writer(), [ThreadPoolExecutor(1) for _ in range(2)], set()
    for one, other in [threads, threads[::-1], threads]:
        with losing_answers(client, lambda: True):
            assert one.submit(outcome, writer.write, {"in/a": 1}, timeout=0).result() is Unsettled
        receipts.add(other.submit(writer.settle).result())
    assert threads[0].submit(writer.settle).result() == max(receipts)
    assert (len(receipts), total(client)) == (3, 3)


def test_threads_that_time_out_count_what_they_were_told(client):
    writer, draws = client.writer(), random.Random(1)

    def work(number):
        for _ in range(15):
            told = outcome(writer.write, {"in/a": 100**number}, timeout=0)
            while told is Unsettled:
                told = outcome(writer.settle, timeout=0.01)
            assert isinstance(told, Receipt)
            yield told

    with losing_answers(client, lambda: draws.random() < 0.3), ThreadPoolExecutor(4) as threads:
        receipts = {receipt for own in threads.map(list, map(work, range(4))) for receipt in own}
    assert (len(receipts), total(client)) == (60, 15_15_15_15)


def is_interrupted(step, work, *arguments):
    """Python takes a signal as a function begins, and as one in C returns. This is the `step`th such moment."""
    moments = itertools.count()

    def interrupt(frame, event, _):
        is_own = frame.f_code.co_filename.endswith(OWN_FILES)
        # As `work` itself begins, it has not been called.
        is_moment = event == "c_return" or (event == "call" and frame.f_code is not work.__code__)
        if is_own and is_moment and next(moments) == step:
            raise KeyboardInterrupt

    sys.setprofile(interrupt)
    try:
        work(*arguments)
    except KeyboardInterrupt:
        return True
    finally:
        sys.setprofile(None)
    return False


@pytest.mark.parametrize("form", [list, iter, lambda updates: {update.source: update.value for update in updates}])
def test_ctrl_c_at_any_moment_of_a_write_leaves_the_whole_batch_to_settle(client, form):
    writer, updates, other_thread = client.writer(), [Update("in/a", 1)], ThreadPoolExecutor(1)
    for step in itertools.count():
        if not is_interrupted(step, writer.write, form([*updates, Update("in/b", step + 1)])):
            break
        told = outcome(writer.settle)
        if form is iter and not isinstance(told, Receipt | None):
            assert told is wavefront.NotSent
            told = writer.write([*updates, Update("in/b", step + 1)])
        assert isinstance(told, Receipt), step
        assert total(client) == 2 * (step + 1)
        other_thread.submit(writer.write, {"ratio": 1}).result(PATIENCE_S)
    assert step > 10


@pytest.mark.parametrize(("seed", "length"), [(1, 12), (2, 12), (3, 12), (4, 100)])
def test_a_repeat_counts_nothing_twice_whatever_answers_each_run_loses(client, seed, length):
    draws = random.Random(seed)
    batches = [{"in/a": 1}, {"in/c": 1}, *({draws.choice(["in/a", "in/a", "in/c"]): 1} for _ in range(length))]
    runs = []
    for share_lost in [0, 0.4, 0] if seed % 2 else [0.4, 0]:
        writer = client.writer("gateway")
        with losing_answers(client, lambda share=share_lost: draws.random() < share):
            runs.append([outcome(writer.write, batch) for batch in batches])
        assert total(client) == batches.count({"in/a": 1})
        assert [told is Invalid for told in runs[0]] == ["in/c" in batch for batch in batches]
        assert [told is Invalid for told in runs[-1]] == ["in/c" in batch for batch in batches]
        assert runs[-1][-64:] == runs[0][-64:]


@pytest.mark.parametrize("seed", range(4))
def test_a_job_that_is_restarted_at_any_point_counts_each_row_once(start, seed):
    """It retries, mends or skips a refused row, or ends there. Missing sources appear, and all rows look alike."""
    cluster, draws = start(1), random.Random(seed)
    client = cluster.connect()
    rows = [{"in/a": 1} | ({f"new/{row}": 1} if row % 9 == 2 else {}) for row in range(85)]
    stored, skipped, furthest = (0, 1), set(), 0

    def write(writer, row):
        for is_last in [False] * draws.choice([0, 0, 70]) + [True]:
            told = outcome(writer.write, rows[row])
            if told is not Invalid or is_last or row < furthest:
                return told
        return None

    def job(end):
        nonlocal stored, furthest
        writer = client.writer("gateway", stored[1])
        for row in range(stored[0], end):
            told = write(writer, row)
            if told is Invalid and row >= furthest and draws.random() < 0.3:
                return edit(cluster, "--source", f"new/{row}")
            if told is Invalid and row % 2:
                told = outcome(writer.write, {"in/a": 1})
            if told is Invalid:
                assert row >= furthest or row in skipped
                if row not in skipped and draws.random() < 0.5:
                    edit(cluster, "--source", f"new/{row}")
                skipped.add(row)
            else:
                assert isinstance(told, Receipt) or told is AlreadySaved
                # The last row of all may yet be saved, as nothing has taken its number.
                skipped.discard(row if row == furthest - 1 else None)
            furthest = max(furthest, row + 1)
            if seed % 2 and draws.random() < 0.1:
                stored = row + 1, writer.next_seq
        return None

    with losing_answers(client, lambda: draws.random() < 0.1):
        while furthest < len(rows):
            job(min(furthest + draws.randrange(60), len(rows)))
        job(len(rows))
    assert total(client) == len(rows) - len(skipped)


@pytest.mark.parametrize("later", [2, 70])
def test_a_repeat_counts_no_more_equal_rows_than_were_saved(start, later):
    cluster = start(1)
    client, rows = cluster.connect(), [{"in/a": 1000, "new": 1}] * 3 + [{"in/a": 1}] * later
    writer = client.writer("gateway")
    assert outcome(writer.write, rows[0]) is Invalid
    edit(cluster, "--source", "new")
    for row in rows[1:]:
        writer.write(row)
    for first in (0, 1):
        writer = client.writer("gateway")
        told = [outcome(writer.write, row) for row in rows[first:]]
        assert (told.count(Invalid), writer.next_seq, total(client)) == (1 - first, 3 + later, 2000 + later)


@pytest.mark.parametrize("later", [0, 70])
@pytest.mark.parametrize("seed", range(8))
def test_a_repeat_keeps_in_step_whichever_rows_were_refused_before_equal_ones(start, seed, later):
    cluster, draws = start(1), random.Random(seed)
    client = cluster.connect()
    kinds = [{"in/a": 1000, "new": 1}, {"in/a": 1000, "new": 2}, {"in/a": 1000, "missing": 1}]
    early, late = [kinds[0], *draws.choices(kinds, k=5)], [kinds[0], *draws.choices(kinds, [3, 1, 1], k=5)]
    rows = early + late + [{"in/a": 1}] * later

    def job(is_first):
        writer = client.writer("gateway")
        for place, row in enumerate(rows):
            if is_first and place == len(early):
                edit(cluster, "--source", "new")
            for _ in range(1 + seed % 3):
                if (told := outcome(writer.write, row)) is not Invalid:
                    assert isinstance(told, Receipt) or told is AlreadySaved
                    break
        return writer.next_seq, total(client)

    assert job(is_first=True) == job(is_first=False) == job(is_first=False)


@pytest.mark.parametrize("stop", range(6))
def test_a_repeat_that_is_ahead_and_is_restarted_counts_nothing_twice(start, stop):
    cluster = start(1)
    client, row = cluster.connect(), {"in/a": 1, "new": 1}

    def job(next_seq, rows):
        writer = client.writer("gateway", next_seq)
        refused = [outcome(writer.write, row) for _ in range(rows)].count(Invalid)
        return writer.next_seq, refused

    writer = client.writer("gateway")
    assert [outcome(writer.write, row) for _ in range(2)] == [Invalid] * 2
    edit(cluster, "--source", "new")
    for _ in range(3):
        writer.write(row)
    stored, refused = job(1, stop)
    assert (job(stored, 5 - stop), total(client)) == ((4, 2 - refused), 3)
    assert (job(4, 1), total(client)) == ((5, 0), 4)


def test_a_job_that_retries_loses_no_equal_row_after_a_restart(start):
    cluster = start(1)
    client, row = cluster.connect(), {"in/a": 1, "new": 1}
    writer = client.writer("gateway")
    assert outcome(writer.write, row) is Invalid
    edit(cluster, "--source", "new")
    receipt = writer.write(row)
    writer = client.writer("gateway")
    assert writer.write(row) == receipt
    with pytest.raises(Invalid, match="may be counted already"):
        writer.write(row)
    writer.write(row)
    assert total(client) == 2


def test_a_list_that_is_retried_leaves_notes_in_proportion(start, monkeypatch):
    cluster, names = start(1), set()
    writer, rows = cluster.connect().writer("gateway"), [{"new": row} for row in range(30)]
    send = _notes.send
    monkeypatch.setattr(_notes, "send", lambda *given: names.add(given[1]) or send(*given))
    assert {outcome(writer.write, row) for row in rows for _ in range(2)} == {Invalid}
    edit(cluster, "--source", "new")
    for row in rows + [{"in/a": 1}] * 30:
        writer.write(row)
    assert len(rows) <= len(names) <= 5 * len(rows)


def test_forked_workers_get_their_own_answers(client):
    writer, sink, fork = client.writer(), client.sink("total"), multiprocessing.get_context("fork")
    writer.write({"in/a": 1})
    next(sink)

    def work(name):
        for _ in range(30):
            writer.write({"in/a": 1})
            assert list(client.read(name).values) == [name]
        assert next(sink).values["total"] > 1

    workers = [fork.Process(target=work, args=(name,), daemon=True) for name in ("total", "zero", "ratio")]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join(PATIENCE_S)
    assert ([worker.exitcode for worker in workers], total(client)) == ([0, 0, 0], 91)


def test_a_repeat_has_the_first_outcomes_though_the_graph_has_changed(start):
    cluster = start(1)
    client = cluster.connect()
    batches = [{"in/a": 1, "ratio": 2**53 + 1}, {"in/a": 10, "new": 1}, {"in/a": 100}]

    def run():
        writer = client.writer("gateway")
        return [outcome(writer.write, batch) for batch in batches]

    first = run()
    edit(cluster, "--source", "new", "--remove", "ratio", "--drop-state", "ratio")
    assert run() == first
    assert total(client) == 101


def test_a_batch_that_is_saved_before_its_source_is_removed_gets_its_receipt(start):
    cluster = start(1)
    client = cluster.connect()
    writer = client.writer()
    with losing_answers(client, lambda: True), pytest.raises(Unsettled):
        writer.write({"in/a": 1, "ratio": 0.5}, timeout=0)
    edit(cluster, "--remove", "ratio", "--drop-state", "ratio")
    assert isinstance(writer.settle(), Receipt)
    writer.write({"in/a": 2})
    assert total(client) == 3


def test_a_first_run_that_gave_a_refused_batch_no_number_can_be_repeated(client):
    first = client.writer("gateway")
    receipts = [first.write({"in/a": value}) for value in (1, 100)]
    again, losses = client.writer("gateway"), itertools.cycle([True, False])
    with losing_answers(client, lambda: next(losses)):
        told = [outcome(again.write, batch) for batch in [{"in/a": 1}, {"in/c": 1}, {"in/a": 100}]]
    assert (told, total(client)) == ([receipts[0], Invalid, receipts[1]], 101)


@pytest.mark.parametrize("unnoted", [1, 6, 70])
def test_a_repeat_trusts_only_the_numbers_whose_refusals_were_noted(client, unnoted):
    for seq in range(1, unnoted + 1):
        send(client._cluster, "gateway", seq, Sending(b'[{"source":"in/a","value":1}]'), math.inf)
    writer = client.writer("gateway", unnoted + 1)
    for _ in range(70):
        writer.write({"in/a": 1})
    assert outcome(client.writer("gateway", unnoted + 1).write, {"in/a": 1}) is AlreadySaved
    writer = client.writer("gateway", unnoted)
    with pytest.raises(Rejected, match="vouch") as refusal:
        writer.write({"in/a": 1})
    assert (refusal.value.expected, writer.next_seq) == (unnoted + 71, unnoted)
    writer.vouch()
    for again in writer, client.writer("gateway"):
        assert outcome(again.write, {"in/a": 1}) is AlreadySaved
    assert total(client) == unnoted + 70


def test_a_token_that_is_narrowed_neither_hides_a_saved_batch_nor_shifts_the_numbers(start):
    cluster = start(1, "--tls")
    tokens = [keys(cluster, "token", "keys", "gateway", "--write", pattern) for pattern in ("in/b", "in/*")]
    client = once_denial_is(False, cluster, lambda: tokens[-1])
    writer = client.writer()
    with losing_answers(client, lambda: True), pytest.raises(Unsettled):
        writer.write({"in/a": 1}, timeout=0)
    client.writer("job").write({"in/a": 0})
    tokens.pop()
    assert outcome(client.writer("job").write, {"in/a": 0}) is AlreadySaved
    with pytest.raises(AlreadySaved):
        writer.settle()
    with suppress(Denied):
        writer.write({"in/a": 10})
    writer.write({"in/b": 100})
    assert (writer.next_seq, total(Client.local(cluster.folder, timeout=PATIENCE_S))) == (3, 101)
