//! A router on which every route names the role that it needs.

use super::ApiError;
use crate::Handle;
use crate::access::{Caller, Denial, Role};
use axum::Router;
use axum::extract::{Query, Request};
use axum::http::Method;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::map_request;
use axum::response::{IntoResponse, Response};
use axum::routing::MethodRouter;
use wavefront_core::Refusal;

#[derive(Default)]
pub struct Routes(Router<Handle>);

impl Routes {
    /// It refuses every query parameter, unless it is public: links and probes often have some, and change nothing.
    pub fn route(self, path: &str, role: Role, handlers: MethodRouter<Handle>) -> Self {
        let guard = map_request(|request: Request| std::future::ready(refuse_query(request)));
        self.route_with_query(path, role, if role == Role::Public { handlers } else { handlers.route_layer(guard) })
    }

    /// Its handlers parse the query, and refuse the parameters that they do not know.
    pub fn route_with_query(self, path: &str, role: Role, handlers: MethodRouter<Handle>) -> Self {
        let guard = map_request(move |request: Request| std::future::ready(authorize(request, role)));
        Self(self.0.route(path, handlers.route_layer(guard)))
    }

    pub fn serve(self, handle: Handle) -> Router {
        let not_found = async |uri: axum::http::Uri| ApiError::not_found(uri.path());
        self.0.fallback(not_found).method_not_allowed_fallback(async || ApiError::wrong_method()).with_state(handle)
    }
}

#[allow(clippy::result_large_err, reason = "a request is as large")]
fn refuse_query(request: Request) -> Result<Request, Response> {
    #[derive(serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct NoParameters {}

    match Query::<NoParameters>::try_from_uri(request.uri()) {
        Ok(_) => Ok(request),
        Err(rejection) => Err(ApiError::from(rejection).into_response()),
    }
}

#[allow(clippy::result_large_err, reason = "a request is as large")]
fn authorize(request: Request, role: Role) -> Result<Request, Response> {
    if role == Role::Public {
        return Ok(request);
    }
    // A link from another site may lead to a public page. Nothing else is started by another site's page.
    let site = request.headers().get("sec-fetch-site");
    let outcome = match request.extensions().get::<Caller>() {
        _ if site.is_some_and(|site| site != "same-origin" && site != "none") => Err(super::gate::foreign_page()),
        Some(caller) => caller.check_role(role),
        None => Err(Denial::Unauthenticated(
            "the token is missing, unknown or revoked: send `Authorization: Bearer TOKEN` with a token of this cluster",
        )),
    };
    match outcome {
        Ok(()) => Ok(request),
        Err(denial) => Err(deny(&request, denial)),
    }
}

pub fn is_grpc<B>(request: &Request<B>) -> bool {
    let content_type = request.headers().get(CONTENT_TYPE);
    request.method() == Method::POST && content_type.is_some_and(|it| it.as_bytes().starts_with(b"application/grpc"))
}

/// In the protocol of the request.
pub fn refuse<B>(request: &Request<B>, refusal: Refusal) -> Response {
    if is_grpc(request) { crate::grpc::status(refusal).into_http() } else { ApiError::from(refusal).into_response() }
}

/// Likewise.
pub fn deny<B>(request: &Request<B>, denial: Denial) -> Response {
    if is_grpc(request) { tonic::Status::from(denial).into_http() } else { ApiError::from(denial).into_response() }
}
