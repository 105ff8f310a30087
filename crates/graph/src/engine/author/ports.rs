//! How a reactor declares its inputs. The less it asks to read, the less the engine keeps for it.

use crate::engine::live::Wires;
use crate::model::kinds::Port;
use crate::{Data, InputView, InputsView};
use reads::Reads;
use std::marker::PhantomData;

/// One input: its value and its updates.
pub struct Input<T, R = reads::All>(PhantomData<(T, R)>);
/// Any number of inputs: their values and their updates. A reactor has at most one such list.
pub struct Inputs<T, R = reads::All>(PhantomData<(T, R)>);
/// One input, of which only the value is read.
pub type Level<T> = Input<T, reads::ValueOnly>;
/// One input whose value is read as of any time, with a [`History`](crate::History).
pub type Timeline<T> = Input<T, reads::OverTime>;
/// Inputs of which only the values are read.
pub type Levels<T> = Inputs<T, reads::ValueOnly>;
/// Inputs of which only the updates are read.
pub type Updates<T> = Inputs<T, reads::UpdatesOnly>;
/// Inputs of which only the number and the sum of all their updates together are read.
pub type Tally<T> = Inputs<T, reads::TallyOnly>;

/// What [`Reactor::react`](crate::Reactor::react) gets for its declared inputs: [`InputView`]s and [`InputsView`]s.
pub type View<'a, I> = <I as Ports>::View<'a>;

/// Markers for what a reactor may read of an input.
pub mod reads {
    pub trait Reads: 'static {
        const VALUE: bool;
        const EACH_UPDATE: bool;
        const PAST: bool = false;
    }

    #[diagnostic::on_unimplemented(message = "this input's value is not available: declare it as `Input` or `Inputs`")]
    pub trait Value: EachInput {}
    #[diagnostic::on_unimplemented(
        message = "this input's updates are not available: declare it as `Input` or `Inputs`"
    )]
    pub trait EachUpdate: Sum + EachInput {}
    #[diagnostic::on_unimplemented(
        message = "this input's updates are not available: declare it as `Input` or `Inputs`"
    )]
    pub trait Sum: Reads {}
    #[diagnostic::on_unimplemented(message = "a `Tally` does not tell its inputs apart: declare it as `Updates`")]
    pub trait EachInput: Reads {}

    macro_rules! markers {
        ($($name:ident: $value:literal, $each:literal, [$($grant:ident),*];)*) => {$(
            pub enum $name {}
            impl Reads for $name {
                const VALUE: bool = $value;
                const EACH_UPDATE: bool = $each;
            }
            $(impl $grant for $name {})*
        )*};
    }

    markers! {
        All: true, true, [Value, EachUpdate, Sum, EachInput];
        ValueOnly: true, false, [Value, EachInput];
        UpdatesOnly: false, true, [EachUpdate, Sum, EachInput];
        TallyOnly: false, false, [Sum];
    }

    pub enum OverTime {}
    impl Reads for OverTime {
        const VALUE: bool = true;
        const EACH_UPDATE: bool = false;
        const PAST: bool = true;
    }
    impl Value for OverTime {}
    impl EachInput for OverTime {}
}

impl Port {
    fn new<T: Data, R: Reads>(is_list: bool) -> Self {
        // The engine tallies ints only, so floats are summed from the updates themselves.
        let reads_each_update = R::EACH_UPDATE || (!R::VALUE && T::TYPE == f64::TYPE);
        Self { value_type: T::TYPE, is_list, reads_value: R::VALUE, reads_each_update, reads_past: R::PAST }
    }
}

/// A reactor's declared inputs: `()`, [`Input`], [`Inputs`] or a tuple of them.
pub trait Ports: 'static {
    type View<'a>;

    #[doc(hidden)]
    const SINGLES: usize;
    #[doc(hidden)]
    const LISTS: usize;
    #[doc(hidden)]
    fn describe(ports: &mut Vec<Port>);
    #[doc(hidden)]
    fn view(wires: Wires<'_>) -> Self::View<'_>;
}

impl<T: Data, R: Reads> Ports for Input<T, R> {
    type View<'a> = InputView<'a, T, R>;
    const SINGLES: usize = 1;
    const LISTS: usize = 0;

    fn describe(ports: &mut Vec<Port>) {
        ports.push(Port::new::<T, R>(false));
    }

    #[inline]
    fn view(wires: Wires<'_>) -> Self::View<'_> {
        InputsView::new(wires).single()
    }
}

impl<T: Data, R: Reads> Ports for Inputs<T, R> {
    type View<'a> = InputsView<'a, T, R>;
    const SINGLES: usize = 0;
    const LISTS: usize = 1;

    fn describe(ports: &mut Vec<Port>) {
        ports.push(Port::new::<T, R>(true));
    }

    #[inline]
    fn view(wires: Wires<'_>) -> Self::View<'_> {
        InputsView::new(wires)
    }
}

impl Ports for () {
    type View<'a> = ();
    const SINGLES: usize = 0;
    const LISTS: usize = 0;

    fn describe(_: &mut Vec<Port>) {}

    fn view(_: Wires<'_>) {}
}

macro_rules! tuple_ports {
    ($(($($part:ident),+))*) => {$(
        impl<$($part: Ports),+> Ports for ($($part,)+) {
            type View<'a> = ($($part::View<'a>,)+);
            const SINGLES: usize = 0 $(+ $part::SINGLES)+;
            const LISTS: usize = 0 $(+ $part::LISTS)+;

            fn describe(ports: &mut Vec<Port>) {
                const { assert!(Self::LISTS <= 1, "a reactor takes at most one list of inputs") };
                $($part::describe(ports);)+
            }

            #[inline]
            fn view(mut wires: Wires<'_>) -> Self::View<'_> {
                let listed = wires.slots.len() - Self::SINGLES;
                ($($part::view(wires.take($part::SINGLES + $part::LISTS * listed)),)+)
            }
        }
    )*};
}

tuple_ports!((A)(A, B)(A, B, C)(A, B, C, D)(A, B, C, D, E)(A, B, C, D, E, F));
