//! Turns a meter's readings into amounts.
