# An edit missed the rest of a late event

**Found by** the simulator's seeds 60001574 and 60000308. Their waves were replayed in the property test, whose shrinker left five.

**How it showed.** A bill that was added over a `sum` source lacked the part of an event's span that lay after the edit, and showed no error.

**Cause.** An edit without a date is never refused, because nothing expires before it is over. But a store takes nothing that begins before what its key has let expire.
Such an event counted, and was lost at once, even if its span ended up to a minute ahead of the clocks. A reactor's kept increments had the same hole.
So had a dated edit in whose first wave such an event came. Readings had none, since they are set aside.

**Fix.** A series keeps those events in a store of their own, by their ends, where they expire by the usual rules.

| option that lost | why |
|---|---|
| hold the event until it is over | when it counts would depend on the order, and increments cannot be held |
| keep only its rest | parts are always taken from the whole amount, so ints would round otherwise |
| refuse the edit | steady traffic could keep every edit out |
| a plain list | events that all begin at one old time would fill it, and it would be saved whole each time |

**Why it was missed.** The property test's waves are a quarter hour apart, so an edit hardly ever fell within the last minute of a span that already counted.
Its long cases have waves seconds apart, but had no intervals.

**Tests.** `an_edit_gets_the_rest_of_an_event_that_began_among_the_expired`, and `they_agree_on_crowded_intervals_of_sources_with_short_memories`.
The source's model test now also requires that nothing is lost before it is over.
