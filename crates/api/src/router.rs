//! Assembles the routes and their OpenAPI description from the same handler annotations.

mod constraints;
mod health;

use std::sync::Arc;

use attestlog_config::TokenGrant;
use attestlog_types::Genesis;
use axum::Router;
use axum::http::{Method, StatusCode, Uri, header};
use axum::response::Response;
use axum::routing::get;
use bytes::Bytes;
use tower::util::MapResponseLayer;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;

use crate::extract::BodyBudgets;
use crate::problem::PROBLEM_CONTENT_TYPE;
use crate::reply_budget::ReplyQuotas;
use crate::routes::{SurveyCache, create_read_routes};
use crate::web::create_web_router;
use crate::{Problem, QueryService};

type TokenAuthorizer = Box<dyn Fn(&str) -> Option<TokenGrant> + Send + Sync>;

/// What every handler shares. Cloning is cheap.
#[derive(Clone)]
pub struct ApiState(Arc<SharedState>);

struct SharedState {
    genesis: Arc<Genesis>,
    service: Arc<dyn QueryService>,
    authorizer: TokenAuthorizer,
    body_budgets: BodyBudgets,
    survey_cache: SurveyCache,
}

impl ApiState {
    /// `authorizer` returns the grant of a valid token. It runs on every request and must not block.
    pub fn new(
        genesis: Arc<Genesis>,
        service: Arc<dyn QueryService>,
        authorizer: impl Fn(&str) -> Option<TokenGrant> + Send + Sync + 'static,
    ) -> Self {
        let (body_budgets, survey_cache) = (BodyBudgets::new(), SurveyCache::default());
        Self(Arc::new(SharedState {
            genesis,
            service,
            authorizer: Box::new(authorizer),
            body_budgets,
            survey_cache,
        }))
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.0.genesis
    }

    pub fn get_service(&self) -> &dyn QueryService {
        &*self.0.service
    }

    pub(crate) fn authorize_token(&self, token: &str) -> Option<TokenGrant> {
        (self.0.authorizer)(token)
    }

    pub(crate) fn get_survey_cache(&self) -> &SurveyCache {
        &self.0.survey_cache
    }

    pub(crate) fn get_body_budgets(&self) -> &BodyBudgets {
        &self.0.body_budgets
    }
}

impl AsRef<ApiState> for ApiState {
    fn as_ref(&self) -> &ApiState {
        self
    }
}

#[derive(OpenApi)]
#[openapi(
    info(title = "attestlog", description = "A replicated payment log with verifiable receipts."),
    components(schemas(Problem, crate::json::AccountFields))
)]
struct BaseDescription;

/// Returns the reads, the status page and `/openapi.json`.
pub fn create_router(state: ApiState) -> Router {
    create_extended_router(state, OpenApiRouter::new(), |_| {})
}

/// Returns the routes of [`create_router`] and `extra_routes`, with one description of both.
/// `observe_status` is called for each response.
pub fn create_extended_router(
    state: ApiState,
    extra_routes: OpenApiRouter,
    observe_status: impl Fn(StatusCode) + Send + Sync + 'static,
) -> Router {
    let (router, mut description) = OpenApiRouter::with_openapi(BaseDescription::openapi())
        .merge(create_read_routes(&state).merge(health::create_health_routes()).with_state(state))
        .merge(extra_routes)
        .split_for_parts();
    describe_tokens_and_errors(&mut description);
    let mut description = serde_json::to_value(description).expect("the description has only string keys");
    constraints::add_optional_fields(&mut description);
    constraints::add_constraints(&mut description);
    let description = Bytes::from(description.to_string());
    // One synchronous layer for both jobs: axum clones and boxes every layer for each request.
    let shared = Arc::new((ReplyQuotas::new(), observe_status));
    let finish_response = move |response: Response| {
        let (reply_quotas, observe_status) = &*shared;
        let response = reply_quotas.charge_response(response);
        observe_status(response.status());
        response
    };
    router
        .route(
            "/openapi.json",
            get(async move || ([(header::CONTENT_TYPE, "application/json")], description)),
        )
        .merge(create_web_router())
        .fallback(async |uri: Uri| {
            Problem::new(
                StatusCode::NOT_FOUND,
                format!("path {} is not served here; see /openapi.json", uri.path()),
            )
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            Problem::new(
                StatusCode::METHOD_NOT_ALLOWED,
                format!("path {} does not take {method}", uri.path()),
            )
        })
        .layer(MapResponseLayer::new(finish_response))
}

/// Adds what every operation has in common.
fn describe_tokens_and_errors(description: &mut utoipa::openapi::OpenApi) {
    const SCHEME_NAME: &str = "token";
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme(SCHEME_NAME, scheme);
    description.security = Some(vec![SecurityRequirement::new::<_, _, &str>(SCHEME_NAME, [])]);
    let error_response = ResponseBuilder::new()
        .description(
            "An RFC 9457 problem. A 4xx or 503 has submitted nothing. 429 and 503 carry Retry-After.",
        )
        .content(PROBLEM_CONTENT_TYPE, Content::new(Some(Ref::from_schema_name("Problem"))))
        .build();
    for item in description.paths.paths.values_mut() {
        for operation in [&mut item.get, &mut item.post].into_iter().flatten() {
            operation.tags = None;
            operation.responses.responses.insert("default".into(), error_response.clone().into());
        }
    }
}
