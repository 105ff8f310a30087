use std::process::ExitCode;

fn main() -> ExitCode {
    wavefront::App::new().main()
}
