use wavefront_graph::{Graph, Kinds};
use wavefront_workload::{Schedule, Size, Traffic, halvard};

fn small_grid() -> (Graph, Traffic) {
    let workload = halvard(Size { scale: 0.1, ..Size::default() });
    (Graph::new(&workload.graph, &Kinds::standard()).unwrap(), workload.day)
}

#[test]
fn batches_are_evenly_spaced_within_each_phase() {
    let (graph, day) = small_grid();
    let schedule = Schedule::new(&day, &graph).unwrap();
    let meters = &schedule.streams[0];
    assert_eq!(schedule.update_count(), 70 * 6000 + 5040);
    assert_eq!(
        [0, 120, 1200, 1800, 7200].map(|number| meters.due_us(number).div_ceil(1000)),
        [0, 1000, 10_000, 11_000, 20_000]
    );
    assert!(meters.draws(1200).all(|draw| (500..=2600).contains(&draw.value) && draw.key < 5));
    assert!(meters.draws(77).eq(Schedule::new(&day, &graph).unwrap().streams[0].draws(77)));
}

#[test]
fn sources_are_drawn_by_rank_and_a_batch_stays_in_its_gateway() {
    let (graph, day) = small_grid();
    let meters = &Schedule::new(&day, &graph).unwrap().streams[0];
    let mut counts = vec![0_u32; graph.source_count()];
    for number in 0..meters.batch_count() {
        let range = &meters.sources()[meters.gateway(number) * 399..][..399];
        for draw in meters.draws(number) {
            assert!(range.binary_search(&draw.source).is_ok());
            counts[draw.source.index()] += 1;
        }
    }
    counts.sort_by(|a, b| b.cmp(a));
    let total_weight: f64 = (1..=3990).map(|rank| f64::from(rank).powf(-0.8)).sum();
    for rank in [1, 2, 10, 100] {
        let expected = 420_000.0 * (rank as f64).powf(-0.8) / total_weight;
        assert!((f64::from(counts[rank - 1]) / expected - 1.0).abs() < 0.1, "rank {rank}");
    }
}

#[test]
fn bad_traffic_is_refused_with_its_cause() {
    let (graph, day) = small_grid();
    let refusal = |spoil: fn(&mut Traffic)| {
        let mut traffic = day.clone();
        spoil(&mut traffic);
        Schedule::new(&traffic, &graph).unwrap_err().to_string()
    };
    assert!(refusal(|traffic| traffic.streams[0].batch = 0).contains("at least 1"));
    assert!(refusal(|traffic| traffic.streams[1].values = [5, 1]).contains("[5, 1]"));
    assert!(refusal(|traffic| traffic.streams[0].sources = "grid/*".into()).contains("only reactors"));
    assert!(refusal(|traffic| traffic.streams[0].phases[0].rate = -1.0).contains("rate"));
    assert!(refusal(|traffic| traffic.sinks.push("nothing/*".into())).contains("nothing/*"));
}

#[test]
fn traffic_is_repeated_and_cut_to_a_length() {
    let (graph, day) = small_grid();
    let count = |traffic: &Traffic| Schedule::new(traffic, &graph).unwrap().update_count();
    let lasting = |seconds| day.clone().lasting(seconds).unwrap();
    assert_eq!(count(&lasting(3.0 * day.seconds())), 3 * count(&day));
    assert_eq!(count(&lasting(2.0 * day.seconds() + 1.0)), 2 * count(&day) + count(&lasting(1.0)));
    assert!(day.clone().lasting(0.0).is_err() && day.lasting(f64::NAN).is_err());
}
