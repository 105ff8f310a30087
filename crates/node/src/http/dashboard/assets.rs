//! The page's files, built into the program.

use crate::http::{ApiError, ApiResult};
use axum::extract::Path;
use axum::extract::rejection::PathRejection;
use axum::http::StatusCode;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::response::{IntoResponse, Response};

/// The browser asks no other host for anything, and refuses to turn any text into markup.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
                      require-trusted-types-for 'script'";

macro_rules! files {
    ($($name:literal),*) => { &[$(($name, include_str!(concat!("page/", $name)))),*] };
}

const FILES: &[(&str, &str)] = files![
    "alarms.js",
    "api.js",
    "dom.js",
    "explain.js",
    "graph.js",
    "icon.svg",
    "key_of.js",
    "keyed_alarms.js",
    "keys.js",
    "main.js",
    "nodes.js",
    "plots.js",
    "raised.js",
    "search.js",
    "series.js",
    "statements.js",
    "style.css",
    "uplot.min.css",
    "uplot.min.js"
];

pub async fn page() -> Response {
    serve("text/html; charset=utf-8", include_str!("page/index.html"))
}

pub async fn file(name: Result<Path<String>, PathRejection>) -> ApiResult {
    let Path(name) = name?;
    let missing = || ApiError::new(StatusCode::NOT_FOUND, "not_found", format!("the page has no file {name:?}"));
    let (_, text) = FILES.iter().find(|(known, _)| *known == name).ok_or_else(missing)?;
    let content_type = match name.rsplit('.').next() {
        Some("js") => "text/javascript; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        _ => "image/svg+xml",
    };
    Ok(serve(content_type, text))
}

fn serve(content_type: &'static str, text: &'static str) -> Response {
    let head = [
        (CONTENT_TYPE, content_type),
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-cache"),
    ];
    (head, text).into_response()
}
